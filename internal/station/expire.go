package station

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// ExpireFiles implements [role.Service].
func (s *Service) ExpireFiles(ctx context.Context, texts []string) ([]api.File, error) {
	var ids, carriers []manifest.FileID
	var expired []api.File
	_, unknownParts := s.listUnknownIDs()
	unknownIDs := custody.NewIDSet(append(s.listUnknownFiles(), unknownParts...)...)
	var requested []manifest.FileID
	for _, text := range texts {
		id, err := manifest.ParseFileID(text)
		if err != nil {
			return nil, api.MarkError(err, api.ErrInvalidRequest)
		}
		requested = append(requested, id)
	}
	if err := s.checkClientRelease(ctx, requested, unknownIDs); err != nil {
		return nil, err
	}
	if err := s.checkLostSuccessors(requested); err != nil {
		return nil, err
	}
	if err := s.Node.CheckFactSpace(); err != nil {
		return nil, fmt.Errorf("no file is expired, because the disk must first have room to record that: %w", err)
	}
	for _, id := range requested {
		file, err := s.store.GetFile(id)
		switch {
		case err != nil:
			return nil, err
		case unknownIDs.Contains(id):
			ids, expired = append(ids, id), append(expired, api.File{ID: id.String(), State: fleet.FileExpired})
		case file == nil:
			return nil, fmt.Errorf("%w: the station has no file %s", api.ErrInvalidRequest, id)
		case !file.IsSettled():
			carriers = append(carriers, file.PayloadID)
			ids, expired = append(ids, s.store.GiveUp(id)...), append(expired, s.DescribeEntry(&file.Entry, fleet.FileExpired))
		case file.State == fleet.FileExpired:
			ids = append(ids, id) // a disk fault may have lost the expiry before any peer had it
		}
	}
	news, _ := s.collectNews()
	err := s.publishExpiry(append(s.store.SelectExpirable(ids, news), s.giveUpUnknownFiles(ids)...), carriers)
	s.publishExceptions(ctx) // so that the next relay carries the names with the expiry
	return expired, err
}

// publishExpiry makes an expiry durable and frees its files. The store also settles givenUp, of which ids lacks
// those that a later version needs on relays. reviewDeltas publishes their expiry.
func (s *Service) publishExpiry(ids, givenUp []manifest.FileID) error {
	var settled custody.IDSet
	s.Node.WithState(func(state *node.State) {
		state.Ledger.Expire(custody.NewIDSet(ids...))
		settled = state.Ledger.Settled().Union(custody.NewIDSet(givenUp...))
	})
	// A version that awaits its replacement has an expiry already, so Flush sees no change.
	return errors.Join(s.Node.Flush(), s.store.RemoveSettled(settled.Contains))
}

// restoreExpiries adds the expiries to the ledger that only the history has. A full disk has space for the
// ledger's record only after the files are freed, and the node can stop in between.
func (s *Service) restoreExpiries() {
	ids, err := s.store.ListExpiredExcept(s.Node.ListSettled())
	if err != nil {
		s.Logger.Warn("cannot read the expiries in the history", "error", err)
	}
	if len(ids) > 0 {
		news, _ := s.collectNews()
		ids = s.store.SelectExpirable(ids, news)
		s.Node.WithState(func(state *node.State) { state.Ledger.Expire(custody.NewIDSet(ids...)) })
	}
}

// overtakenExpiries sums the files that the history has as expired, and that were delivered nevertheless.
type overtakenExpiries struct {
	mutex   sync.Mutex
	counted custody.IDSet
	total   history.Total
}

// addOvertakenExpiries moves those files from the expired to the delivered totals of status.
func (s *Service) addOvertakenExpiries(status *api.Status) {
	files := custody.NewIDSet(s.store.Deferrals().ListOvertaken()...)
	s.Node.WithState(func(state *node.State) { files = files.Union(state.Ledger.ListOvertakenExpiries()) })
	o := &s.overtaken
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var counted []manifest.FileID
	for id := range files.SelectStation(s.Identity.ID).SelectFiles().Subtract(o.counted).All() {
		file, err := s.store.GetFile(id)
		if err != nil || file != nil && !file.IsSettled() {
			continue
		}
		counted = append(counted, id)
		if file != nil && file.Outcome == history.Expired {
			o.total.FileCount++
			o.total.SizeBytes += file.SizeBytes
		}
	}
	o.counted = o.counted.Union(custody.NewIDSet(counted...))
	status.ExpiredFiles -= o.total.FileCount
	status.DeliveredFiles += o.total.FileCount
	status.DeliveredBytes += o.total.SizeBytes
}
