package base

import (
	"context"

	"courier/internal/api"
)

func (s *Service) ConfirmBase(ctx context.Context, confirmation api.Confirmation) (bool, error) {
	return s.confirmBase(ctx, confirmation)
}

func (s *Service) ChangeRequests(ctx context.Context, request api.FileRequest) ([]api.RequestedFile, error) {
	return s.changeRequests(ctx, request)
}
