package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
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
	// maxBurstReadTime ends the sequential reads of a burst. A slower device needs concurrent ones.
	maxBurstReadTime = 250 * time.Millisecond
)

// A BurstRunner is a [Request.FS] whose operations can hang.
type BurstRunner interface {
	// RunBriefly is [TimedRunner.RunWithTimeout] for an operation on many files beside path. It gives up within seconds, and
	// does not block later operations on them.
	RunBriefly(path string, operation func(vfs.FS) error) error
}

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
	selected := make([]*BurstFile, 0, len(files))
	unlocked := make(chan struct{})
	defer close(unlocked)
	var maxFileBytes int64
	for index := range files {
		maxFileBytes = max(maxFileBytes, files[index].SizeBytes)
	}
	if maxFileBytes > min(MaxBurstFileBytes, s.options.MaxFileBytes) || !s.admitsMember(common.Priority, maxFileBytes) {
		return false
	}
	for index := range files {
		if file := &files[index]; manifest.ValidatePath(file.Path) == nil {
			if _, isLocked := s.lockedPaths.LoadOrStore(file.Path, unlocked); !isLocked {
				selected = append(selected, file)
			}
		}
	}
	defer func(locked []*BurstFile) {
		for _, file := range locked {
			s.lockedPaths.Delete(file.Path)
		}
	}(slices.Clone(selected))

	selected, err := s.selectNewPaths(selected)
	if err != nil || len(selected) == 0 {
		return false
	}
	var totalBytes int64
	for _, file := range selected {
		totalBytes += file.SizeBytes
	}
	if s.memory.smallFiles.Acquire(ctx, 2*totalBytes) != nil {
		return false
	}
	defer s.memory.smallFiles.Release(2 * totalBytes)
	sources := s.readBurst(common.FS, selected, totalBytes)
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

// readBurst returns the contents of as many of the first files as it has had time for. One that needs care is nil.
func (s *Station) readBurst(sourceFS vfs.FS, files []*BurstFile, totalBytes int64) []*shortFile {
	copies := make([]BurstFile, len(files)) // An abandoned read must not access the caller's memory.
	for index, file := range files {
		copies[index] = *file
	}
	sources := make([]*shortFile, 0, len(files))
	read := func(fileSystem vfs.FS) error {
		memory, start := make([]byte, totalBytes+MaxBurstFileBytes+1), time.Now()
		for index := 0; index < len(copies) && time.Since(start) < maxBurstReadTime; index++ {
			sizeBytes := copies[index].SizeBytes
			sources = append(sources, readShortFile(fileSystem, copies[index].SourcePath, nil, memory[:2*sizeBytes+1]))
			memory = memory[sizeBytes:]
		}
		return nil
	}
	var err error
	if runner, canHang := sourceFS.(BurstRunner); canHang {
		err = runner.RunBriefly(files[0].SourcePath, read)
	} else {
		err = read(s.getSourceFS(sourceFS))
	}
	if err != nil {
		return nil
	}
	return sources
}

// storeBurst commits the files that have a source, unless their whole size does not fit at once.
func (s *Station) storeBurst(ctx context.Context, common Request, files []*BurstFile, sources []*shortFile) {
	hasIncrements := s.countIncrements() > 0
	var total derivedInfo
	for index, file := range sources {
		if file != nil && hasIncrements && (s.tips.FindName(vfs.GetStamp(file.info).Inode) != "" || s.tips.ReadTip(tips.GetName(files[index].Path)) != nil) {
			sources[index] = nil
		} else if file != nil {
			if total.sizeBytes += file.info.Size(); file.info.ModTime().After(total.modTime) {
				total.modTime = file.info.ModTime() // The burst leaves space to every waiter that one of its files would.
			}
		}
	}
	whole := &acceptance{input: &input{Request: common, ctx: ctx, info: total}}
	if isWhole, err := s.reserveWholeSize(whole); !isWhole || err != nil {
		return
	}
	defer s.beginStoring(whole)()

	encoded := bytes.NewBuffer(make([]byte, 0, total.sizeBytes)) // a payload is never longer than its content
	payloads, stored := make([]payload, 0, len(sources)), make([]*BurstFile, 0, len(sources))
	in, a := &input{}, &acceptance{}
	for index, file := range sources {
		if file == nil {
			continue
		}
		*in = input{Request: common, ctx: ctx, file: file, info: file.info}
		in.SourcePath, in.Path = files[index].SourcePath, files[index].Path
		*a = acceptance{input: in, reservedBytes: file.info.Size(), releaseSpace: whole.releaseSpace, isMember: true}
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
