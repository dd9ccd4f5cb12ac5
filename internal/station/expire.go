package station

import (
	"context"
	"fmt"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/station/store"
)

// ExpireFiles implements [role.Service].
func (s *Service) ExpireFiles(ctx context.Context, texts []string) ([]api.File, error) {
	var ids []manifest.FileID
	var expired []api.File
	unknownIDs := custody.NewIDSet(s.listUnknownFiles()...)
	for _, text := range texts {
		id, err := manifest.ParseFileID(text)
		if err != nil {
			return nil, api.MarkError(err, api.ErrInvalidRequest)
		}
		file, err := s.store.GetFile(id)
		switch {
		case err != nil:
			return nil, err
		case unknownIDs.Contains(id):
			ids, expired = append(ids, id), append(expired, api.File{ID: id.String(), State: api.StateExpired})
		case file == nil:
			return nil, fmt.Errorf("%w: the station has no file %s", api.ErrInvalidRequest, id)
		case !file.IsSettled():
			ids, expired = append(ids, id), append(expired, s.DescribeEntry(&file.Entry, api.StateExpired))
		case file.State == store.StateExpired:
			ids = append(ids, id) // a disk fault may have lost the expiry before any peer had it
		}
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.Expire(custody.NewIDSet(ids...)) })
	err := s.Node.Flush()
	s.publishExceptions(ctx) // so that the next relay carries the names with the expiry
	return expired, err
}
