package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/lookup"
	"courier/internal/station/store/tips"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// A burst is many short files that one goroutine accepts as members. They share the locks, the lookups, the
// reservation and the commit, which for one file cost several times its read. journal/bursts.md has the measurements.

const (
	// MaxBurstFileBytes is the largest file of a burst. A longer one may become a delta.
	MaxBurstFileBytes = minDeltaBytes - 1
	// MaxBurstCount and MaxBurstBytes keep a burst within one segment of a spool file.
	MaxBurstCount = directory.MaxEntryCount
	MaxBurstBytes = 2 << 20
)

// BurstFile is a source of a burst.
type BurstFile struct {
	// SourcePath and Path are those of a [Request].
	SourcePath, Path string
	// SizeBytes is the size with which the caller has found a regular file at SourcePath.
	SizeBytes int64
	// IsExpected, unless it is nil, must be true of the stamp under which the file is read.
	IsExpected func(vfs.Stamp) bool
	// MayHaveVersion also lets the burst take a file whose path has a version, as a duplicate or as the next one.
	MayHaveVersion bool

	// Accepted is set by [Station.AcceptBurst] once the file is durable. IsDuplicate is [Result.IsDuplicate].
	Accepted    *File
	IsDuplicate bool
	isNew       bool  // the path has no version
	latest      *File // set for a later version
}

// AcceptBurst is [Station.Accept] for as many of files as need nothing but a copy or a comparison. They have the other fields of common, and
// must be within the limits of a burst. The caller passes each remaining file to Accept, which reports any error. isSlow
// reports a source on which further bursts would waste time.
func (s *Station) AcceptBurst(ctx context.Context, common Request, files []BurstFile) (isSlow bool) {
	var maxFileBytes int64
	paths := make([]string, len(files))
	for index := range files {
		paths[index] = files[index].Path
		maxFileBytes = max(maxFileBytes, files[index].SizeBytes)
	}
	if maxFileBytes > min(MaxBurstFileBytes, s.inputs.MaxFileBytes) {
		return false
	}
	admitsMembers := s.admitsMember(common.Priority, maxFileBytes)
	indexes, unlockPaths := s.lockedPaths.TryLockEach(paths)
	defer unlockPaths()
	isNew, err := s.SelectNewPaths(paths)
	if err != nil {
		return false
	}
	selected := make([]*BurstFile, 0, len(files))
	for _, index := range indexes {
		file := &files[index]
		if file.isNew = isNew[index]; (file.isNew && admitsMembers || !file.isNew && file.MayHaveVersion) && manifest.ValidatePath(file.Path) == nil {
			selected = append(selected, file)
		}
	}
	if len(selected) == 0 {
		return false
	}
	var totalBytes int64
	shortSources := make([]ingest.ShortSource, len(selected))
	for index, file := range selected {
		totalBytes += file.SizeBytes
		shortSources[index] = ingest.ShortSource{Path: file.SourcePath, SizeBytes: file.SizeBytes}
	}
	if s.memory.smallFiles.Acquire(ctx, 2*totalBytes) != nil {
		return false
	}
	defer s.memory.smallFiles.Release(2 * totalBytes)
	burst := s.inputs.ReadBurst(common.FS, shortSources)
	defer burst.Release()
	for index, content := range burst.Contents {
		if file := selected[index]; !file.isNew && content.Info != nil && (!s.compareBurstFile(ctx, common, file, content) || !admitsMembers) {
			burst.Contents[index].Info = nil
		}
	}
	s.storeBurst(ctx, common, selected, burst)
	return len(burst.Contents) < len(selected)
}

// compareBurstFile accepts a duplicate. It reports whether the file is instead a later version that needs nothing but a copy.
func (s *Station) compareBurstFile(ctx context.Context, request Request, file *BurstFile, content ingest.ShortContent) (needsCopy bool) {
	request.SourcePath, request.Path = file.SourcePath, file.Path
	a := &acceptance{Input: content.NewInput(ctx, request)}
	isDuplicate, err := s.compareWithLatest(a)
	if isDuplicate && err == nil {
		file.Accepted, file.IsDuplicate = &a.latest, true
	}
	file.latest = &a.latest
	isPlain := a.lost == nil && a.DataSet == "" && a.Priority == request.Priority && a.LossTolerance == request.LossTolerance
	return err == nil && !isDuplicate && isPlain && s.countIncrements() == 0
}

// storeBurst commits the files that have a content, unless their whole size does not fit at once.
func (s *Station) storeBurst(ctx context.Context, common Request, files []*BurstFile, burst ingest.Burst) {
	contents, hasIncrements := burst.Contents, s.countIncrements() > 0
	var totalBytes int64
	var newestModTime time.Time
	for index, content := range contents {
		if content.Info == nil {
			continue
		}
		file, stamp := files[index], vfs.GetStamp(content.Info)
		if file.IsExpected != nil && !file.IsExpected(stamp) || hasIncrements && (s.tips.FindName(stamp.Inode) != "" || s.tips.ReadTip(tips.GetName(file.Path)) != nil) {
			contents[index].Info = nil
		} else if totalBytes += stamp.SizeBytes; stamp.ModTime.After(newestModTime) {
			newestModTime = stamp.ModTime // The burst leaves space to every waiter that one of its files would.
		}
	}
	if !slices.ContainsFunc(contents, func(content ingest.ShortContent) bool { return content.Info != nil }) {
		return
	}
	whole := &acceptance{Input: ingest.NewDerivedInput(ctx, common, nil, totalBytes, newestModTime)}
	if isWhole, err := s.reserveWholeSize(whole); !isWhole || err != nil {
		return
	}
	defer s.beginStoring(whole)()

	memory := buffer.Acquire(int(totalBytes)) // a payload is never longer than its content
	defer buffer.Release(memory)
	payloads := bytes.NewBuffer(memory[:0])
	entries, stored := make([]directory.Entry, 0, len(contents)), make([]*BurstFile, 0, len(contents))
	in := &ingest.Input{Request: common, Context: ctx}
	a := &acceptance{Input: in, isMember: true}
	err := s.codec.UseShortEncoder(burst.Data, func(encoder compression.ShortEncoder) {
		for index, content := range contents {
			if content.Info == nil || ctx.Err() != nil {
				continue
			}
			in.SourcePath, in.Path, in.Info = files[index].SourcePath, files[index].Path, content.Info
			if a.latest = (File{}); files[index].latest != nil {
				a.latest = *files[index].latest
			}
			entries, stored = append(entries, s.encodeMember(a, encoder, content.Data, payloads)), append(stored, files[index])
		}
	})
	s.markCommitting(whole)
	if err != nil || len(entries) == 0 || s.commitBatch(entries, [][]byte{payloads.Bytes()}, whole.releaseSpace) != nil {
		return
	}
	described := make([]File, len(entries))
	for index := range entries {
		described[index] = lookup.DescribePending(entries[index].Header, &entries[index].Secret, entries[index].Origin)
		stored[index].Accepted = &described[index]
	}
}

// encodeMember is encodeInput for content that is in memory, and whose space is reserved.
func (s *Station) encodeMember(a *acceptance, encoder compression.ShortEncoder, content []byte, payloads *bytes.Buffer) directory.Entry {
	var policy compression.RecodingPolicy
	if s.options.GetRecodingConditions != nil {
		policy = s.newRecodingPolicy(a, false)
	}
	a.encoded, _ = encoder.Encode(payloads, content, policy) // A buffer takes every write.
	s.reportRoundTrip(a)
	hasher := manifest.NewHasher(s.chooseHeader(a, a.Info.Size()))
	_, _ = hasher.Write(content)
	digest, checkpoints := hasher.Sum()
	header, secret := s.identifyFile(a, digest)
	if !secret.IsEncoded() {
		secret.Checkpoints = checkpoints
	}
	return directory.Entry{Header: header, Secret: secret, Origin: encodeOrigin(a.Request)}
}
