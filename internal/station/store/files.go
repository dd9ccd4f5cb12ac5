package store

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/quota"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// File describes one accepted version of a path. Entry.Outcome and Entry.SettledAt are valid only
// for a settled file.
type File struct {
	history.Entry
	State fleet.FileState
	// Reason explains fleet.FileSourceLost.
	Reason string
	// K is the number of pieces that rebuild the file, or 0 once it is settled.
	K, LossTolerance uint8
	// PayloadID is the ID under which an unsettled file travels. It differs from ID for a replacement.
	PayloadID manifest.FileID
	// HasReference reports an unsettled file whose payload alone does not suffice.
	HasReference bool
	// IsInquiry reports an unsettled file that is not accepted: the station has only asked whether the
	// base has it, and reads the source again if not.
	IsInquiry bool
}

// IsSettled reports whether the store has processed the file's ack or expiry.
func (f *File) IsSettled() bool {
	return f.State == fleet.FileDelivered || f.State == fleet.FileExpired
}

// MatchesAttributes reports whether info has the file's size and modification time.
func (f *File) MatchesAttributes(info fs.FileInfo) bool {
	return f.SizeBytes == info.Size() && f.ModTime.Equal(info.ModTime())
}

func (s *Station) openHistory() (err error) {
	s.history, err = history.Open(history.Options{
		FS:     s.options.FS,
		Paths:  []string{filepath.Join(s.options.Directory, historyFileName)},
		Logger: s.options.Logger,
		ReportLoss: func() error {
			s.options.Logger.Warn("history lost entries; files that are offered again travel again, and the base discards them")
			return nil
		},
	})
	if err != nil {
		return err
	}
	err = s.history.Scan(context.Background(), history.Filter{Since: s.options.Now().Add(-quota.IntakeWindow), SkipsVersionLookup: true}, func(entry *history.Entry) error {
		s.intake.AddBytes(entry.AcceptedAt, entry.GetPayloadBytes(), entry.Priority)
		return nil
	})
	if errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports it
		return nil
	}
	return err
}

// describeFile returns the file of a source, without its loss.
func (src *source) describeFile() File {
	return describePending(src.Header, &src.secret, src.origin.Value())
}

func describePending(header manifest.Header, secret *manifest.Secret, origin string) File {
	entry := history.NewEntry(header, *secret)
	entry.Origin, entry.ID = origin, secret.GetFileID(header)
	return File{
		Entry: entry, State: fleet.FileAccepted, K: header.K, LossTolerance: header.LossTolerance,
		PayloadID: header.ID, HasReference: secret.Delta.HasReference(), IsInquiry: secret.Delta != nil && secret.Delta.Kind == manifest.DeltaInquiry,
	}
}

// describeState is describeFile with the loss, or nil unless src is unsettled. The caller holds Station.mutex.
func (src *source) describeState() *File {
	if !src.isUnsettled() {
		return nil
	}
	file := src.describeFile()
	if lost := src.getLoss(); lost != nil {
		file.State, file.Reason = fleet.FileSourceLost, lost.reason
	}
	return &file
}

func (s *Station) describeSettled(entry *history.Entry) *File {
	if entry == nil {
		return nil
	}
	if entry.Outcome == history.Expired && !s.options.IsDelivered(entry.ID) { // an ack overrides an expiry
		return &File{Entry: *entry, State: fleet.FileExpired}
	}
	return &File{Entry: *entry, State: fleet.FileDelivered}
}

// A file moves from the backlog to the sources, and from either to the history. Lookups follow that order, so they miss none.

// GetFile returns the file of id, or nil.
func (s *Station) GetFile(id manifest.FileID) (*File, error) {
	if members, err := s.backlog.ListMembers(custody.NewIDSet(id)); err != nil {
		return nil, err
	} else if len(members) > 0 {
		return describeMember(&members[0]), nil
	}
	s.mutex.Lock()
	pending := s.findSource(id).describeState()
	s.mutex.Unlock()
	if pending != nil {
		return pending, nil
	}
	entry, err := s.history.GetEntry(id)
	return s.describeSettled(entry), err
}

// GetLatest returns the newest version of path, or nil.
func (s *Station) GetLatest(path string) (*File, error) {
	member, err := s.backlog.GetLatest(path)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	pending := s.newestSources[path].describeState()
	s.mutex.Unlock()
	if member != nil && (pending == nil || member.Secret.Version > pending.Version) {
		pending = describeMember(member)
	}
	entry, err := s.history.GetLatest(history.PathKey{Station: s.options.Self, Path: path})
	if errors.Is(err, recordlog.ErrDamaged) { // at worst the file is accepted again
		entry, err = nil, nil
	}
	if entry == nil || pending != nil && pending.Version > entry.Version {
		return pending, err
	}
	return s.describeSettled(entry), err
}

// ListLost returns the files in fleet.FileSourceLost, in the order of their IDs.
func (s *Station) ListLost() []*File {
	var files []*File
	s.mutex.Lock()
	for _, src := range s.lostSources {
		if src.isListed() {
			files = append(files, src.describeState())
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(files, func(a, b *File) int { return a.ID.Compare(b.ID) })
	return files
}

// SelectUnknown returns the distinct IDs, in ascending order, of which the store has no record.
func (s *Station) SelectUnknown(ids iter.Seq[manifest.FileID]) []manifest.FileID {
	var unknown []manifest.FileID
	for id := range ids {
		if id.Epoch == s.epoch || s.backlog.Contains(id) {
			continue
		}
		s.mutex.Lock()
		isPending := s.findSource(id) != nil
		s.mutex.Unlock()
		if !isPending && !s.history.Contains(id) {
			unknown = append(unknown, id)
		}
	}
	slices.SortFunc(unknown, manifest.FileID.Compare)
	return slices.Compact(unknown)
}
