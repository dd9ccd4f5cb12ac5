package base

import (
	"context"

	"courier/internal/api"
)

func (s *Service) VerifyDelivered(ctx context.Context, emit func(api.Verification) error) error {
	return s.VerifyOwnFiles(ctx, api.FileQuery{}, emit)
}

func (s *Service) ExportChecksums(ctx context.Context) error {
	return s.exportChecksums(ctx, api.ChecksumQuery{}, func(api.Checksum) error { return nil })
}

func (s *Service) ExportStationChecksums(ctx context.Context, station string) error {
	return s.exportChecksums(ctx, api.ChecksumQuery{FileQuery: api.FileQuery{Station: station}}, func(api.Checksum) error { return nil })
}

func (s *Service) RequestResendByID(ctx context.Context, id string) error {
	_, err := s.changeRequests(ctx, api.FileRequest{Action: api.RequestResend, IDs: []string{id}})
	return err
}
