package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/station/store/ingest"
	"courier/internal/station/store/tips"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A burst is many short files with new paths that one goroutine accepts as members. They share the locks, the lookups, the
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
	// Accepted is set by [Station.AcceptBurst] once the file is durable.
	Accepted *File
}

// AcceptBurst is [Station.Accept] for as many of files as need nothing but a copy. They have the other fields of common, and
// must be within the limits of a burst. The caller passes each remaining file to Accept, which reports any error. isSlow
// reports a source on which further bursts would waste time.
func (s *Station) AcceptBurst(ctx context.Context, common Request, files []BurstFile) (isSlow bool) {
	var maxFileBytes int64
	paths := make([]string, len(files))
	for index := range files {
		paths[index] = files[index].Path
		maxFileBytes = max(maxFileBytes, files[index].SizeBytes)
	}
	if maxFileBytes > min(MaxBurstFileBytes, s.inputs.MaxFileBytes) || !s.admitsMember(common.Priority, maxFileBytes) {
		return false
	}
	indexes, unlockPaths := s.lockedPaths.TryLockEach(paths)
	defer unlockPaths()
	selected := make([]*BurstFile, 0, len(files))
	for _, index := range indexes {
		if manifest.ValidatePath(paths[index]) == nil {
			selected = append(selected, &files[index])
		}
	}
	selected, err := s.selectNewPaths(selected)
	if err != nil || len(selected) == 0 {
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
	sources := s.inputs.ReadBurst(common.FS, shortSources)
	s.storeBurst(ctx, common, selected, sources)
	return len(sources) < len(selected)
}

// selectNewPaths returns most of the files whose paths have no version. It asks in the order of [Station.GetLatest].
func (s *Station) selectNewPaths(files []*BurstFile) ([]*BurstFile, error) {
	paths, keys := make([]string, len(files)), make([]history.PathKey, len(files))
	for index, file := range files {
		paths[index], keys[index] = file.Path, history.PathKey{Station: s.options.Self, Path: file.Path}
	}
	hasRow, err := s.backlog.SelectKnownPaths(paths)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	files = slices.DeleteFunc(files, func(file *BurstFile) bool { return hasRow[file.Path] || s.newestSources[file.Path] != nil })
	s.mutex.Unlock()
	isUnrelated, err := s.history.SelectUnrelated(keys)
	return slices.DeleteFunc(files, func(file *BurstFile) bool {
		return !isUnrelated[history.PathKey{Station: s.options.Self, Path: file.Path}]
	}), err
}

// storeBurst commits the files that have a source, unless their whole size does not fit at once.
func (s *Station) storeBurst(ctx context.Context, common Request, files []*BurstFile, sources []*ingest.ShortFile) {
	hasIncrements := s.countIncrements() > 0
	var totalBytes int64
	var newestModTime time.Time
	for index, file := range sources {
		if file != nil && hasIncrements && (s.tips.FindName(vfs.GetStamp(file.Info).Inode) != "" || s.tips.ReadTip(tips.GetName(files[index].Path)) != nil) {
			sources[index] = nil
		} else if file != nil {
			if totalBytes += file.Info.Size(); file.Info.ModTime().After(newestModTime) {
				newestModTime = file.Info.ModTime() // The burst leaves space to every waiter that one of its files would.
			}
		}
	}
	whole := &acceptance{Input: ingest.NewDerivedInput(ctx, common, nil, totalBytes, newestModTime)}
	if isWhole, err := s.reserveWholeSize(whole); !isWhole || err != nil {
		return
	}
	defer s.beginStoring(whole)()

	encoded := bytes.NewBuffer(make([]byte, 0, totalBytes)) // a payload is never longer than its content
	payloads, stored := make([]payload, 0, len(sources)), make([]*BurstFile, 0, len(sources))
	in, a := &ingest.Input{}, &acceptance{}
	for index, file := range sources {
		if file == nil {
			continue
		}
		*in = ingest.Input{Request: common, Context: ctx, File: file, Info: file.Info}
		in.SourcePath, in.Path = files[index].SourcePath, files[index].Path
		*a = acceptance{Input: in, reservedBytes: file.Info.Size(), releaseSpace: whole.releaseSpace, isMember: true}
		start := encoded.Len()
		if src, err := s.encodeInput(a, encoded); err == nil {
			payloads, stored = append(payloads, a.newPayload(src, encoded.Bytes()[start:])), append(stored, files[index])
		}
	}
	s.markCommitting(whole)
	if len(payloads) == 0 || s.commitMembers(payloads) != nil {
		return
	}
	described := make([]File, len(payloads))
	for index, p := range payloads {
		described[index] = p.source.describeFile()
		stored[index].Accepted = &described[index]
	}
}
