package base

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/api"
	"courier/internal/base/store/delivery"
	"courier/internal/storage/history"
)

func (s *Service) exportChecksums(ctx context.Context, query api.ChecksumQuery, emit func(api.Checksum) error) error {
	filter, err := s.parseArchiveQuery(query.FileQuery)
	if err != nil {
		return err
	}
	err = s.history.Scan(ctx, filter, func(entry *history.Entry) error {
		path, isVersion := s.deliveries.LocateRelative(entry)
		if !s.deliveries.HasFile(entry) || isVersion != query.Versions {
			return nil
		}
		if isDisplaced, err := s.deliveries.IsDisplaced(entry); isDisplaced && !isVersion || err != nil {
			return err
		}
		return emit(api.Checksum{Path: api.Path(path), SHA256: hex.EncodeToString(entry.SHA256[:])})
	})
	if err != nil {
		return err
	}
	return s.reportUnverifiable(filter, func(gap api.Verification) error {
		return fmt.Errorf("the list may be incomplete or outdated, because %s of %s: run 'courier recover'", gap.Reason, gap.Destination)
	})
}

// VerifyOwnFiles serves [api.VerifyEndpoint].
func (s *Service) VerifyOwnFiles(ctx context.Context, query api.FileQuery, emit func(api.Verification) error) error {
	filter, err := s.parseArchiveQuery(query)
	if err != nil {
		return err
	}
	if err := s.reportUnverifiable(filter, emit); err != nil {
		return err
	}
	return s.deliveries.VerifyDelivered(ctx, filter, func(entry *history.Entry, err error) error {
		file := api.Verification{ID: entry.ID.String(), Destination: api.Path(s.deliveries.LocateFile(entry)), Result: api.VerifyIntact}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, fs.ErrNotExist) && entry.IsSuperseded:
			if isRepeated, err := s.deliveries.HasLaterCopy(entry); isRepeated || err != nil {
				return err
			}
			file.Result, file.IsSuperseded = api.VerifyMissing, true
		case errors.Is(err, fs.ErrNotExist):
			file.Result = api.VerifyMissing
		case errors.Is(err, delivery.ErrChanged):
			file.Result, file.Reason = api.VerifyChanged, err.Error()
		case err != nil:
			file.Result, file.Reason = api.VerifyUnreadable, err.Error()
		}
		file.MayBeUploaded = file.Result == api.VerifyMissing && s.deliveries.MayBeUploadedByEarlierRelease(entry.ID)
		if file.Result == api.VerifyMissing {
			file.RetainedCopy = api.Path(s.deliveries.LocateRetainedDuplicate(entry))
		}
		return emit(file)
	})
}
