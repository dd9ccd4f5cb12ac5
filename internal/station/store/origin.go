package store

import (
	"context"
	"errors"

	"courier/internal/fleet"
	"courier/internal/storage/history"
	"courier/internal/storage/recordlog"
)

// FindVersion hashes the source of request, and returns the newest version of its path that has the same content and
// modification time. No index has the expired versions, so without a match the result is an expired file with no ID.
func (s *Station) FindVersion(ctx context.Context, request Request) (*File, error) {
	in, err := s.inputs.OpenAcceptedContent(ctx, request)
	if err != nil {
		return nil, err
	}
	defer in.File.Close()
	digest, err := in.HashPrefix(in.Info.Size())
	if err := errors.Join(err, in.FinishReading()); err != nil {
		return nil, err
	}
	found := &File{State: fleet.FileExpired, Entry: history.Entry{Path: request.Path, SizeBytes: in.Info.Size(), ModTime: in.Info.ModTime(), SHA256: digest}}
	versions, err := s.ListPendingCopies(found)
	if err != nil {
		return nil, err
	}
	key := found.ContentKey()
	key.Station = s.options.Self
	entries, err := s.history.ListCopies(key)
	if err != nil && !errors.Is(err, recordlog.ErrDamaged) { // Maintain repairs and reports damage.
		return nil, err
	}
	for _, entry := range entries {
		versions = append(versions, s.DescribeSettled(entry))
	}
	for _, version := range versions {
		if version.Version >= found.Version {
			found = version
		}
	}
	return found, nil
}
