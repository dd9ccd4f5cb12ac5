package base

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/base/events"
	"courier/internal/custody"
	"courier/internal/custody/dataset"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

const (
	// eventObservationPause is the resolution of the order between events of different types.
	eventObservationPause = 20 * time.Millisecond
	// eventRecordingPause separates the fsyncs of the feed, and eventFollowerPause those for a waiting consumer.
	eventRecordingPause = time.Second
	eventFollowerPause  = 100 * time.Millisecond
)

func (s *Service) newEventFeed() *events.Feed {
	return events.New(events.Options{
		FS: s.FS, Directories: s.layout.ListHistoryDirectories(), Logger: s.Logger,
		GetSets: s.getEventSets, VisitDelivered: s.visitDeliveries, NameExpired: s.nameExpiredFiles,
		MayGetNames: func() (hasContact bool) {
			s.Node.WithState(func(state *node.State) { hasContact = state.Scheduler.CountContacts() > 0 })
			return hasContact
		},
		Now: func() fleet.Time { return fleet.ConvertTime(s.Clock.Now()) },
	})
}

func (s *Service) getEventSets() (sets events.Sets) {
	var settled, acked custody.IDSet
	s.Node.WithState(func(state *node.State) {
		settled, acked, sets[events.Archived] = state.Ledger.Settled(), state.Ledger.Delivered(), state.Ledger.GetArchival().Archived
	})
	sets[events.Delivered] = s.deliveries.ListDelivered() // last, so that it has the files of the other sets
	sets[events.Expired] = settled.Subtract(acked).Subtract(sets[events.Delivered])
	return sets
}

// visitDeliveries implements [events.Options.VisitDelivered].
func (s *Service) visitDeliveries(ids custody.IDSet, visit func(id manifest.FileID, completesSet bool)) error {
	var orderedIDs []manifest.FileID
	markers := map[manifest.FileID]*history.Entry{}
	err := s.history.VisitInCommitOrder(ids, func(entry *history.Entry) {
		// The first observation can have tens of millions of files. Only the check of a marker must wait for the end of this call.
		if len(orderedIDs) == 0 && entry.DataSet == "" {
			visit(entry.ID, false)
		} else if orderedIDs = append(orderedIDs, entry.ID); entry.DataSet != "" {
			markers[entry.ID] = entry
		}
	})
	for _, id := range orderedIDs {
		var completesSet bool
		if marker := markers[id]; marker != nil && err == nil {
			completesSet, err = s.checkSetCompletion(marker)
		}
		if err != nil {
			break
		}
		visit(id, completesSet)
	}
	return err
}

// checkSetCompletion reports whether marker was delivered after all its members. One that a later marker has overtaken may not have waited.
func (s *Service) checkSetCompletion(marker *history.Entry) (bool, error) {
	set, isMarker := dataset.Decode(marker.DataSet)
	if !isMarker || marker.Outcome != history.Late {
		return isMarker && marker.Outcome == history.Delivered, nil
	} else if !s.listMissingMembers(set).IsEmpty() {
		return false, nil
	}
	var lastID manifest.FileID
	err := s.history.VisitInCommitOrder(set.Required.Union(custody.NewIDSet(marker.ID)), func(entry *history.Entry) { lastID = entry.ID })
	return lastID == marker.ID, err
}

// nameExpiredFiles implements [events.Options.NameExpired]. It leaves out a delta that its station replaces.
func (s *Service) nameExpiredFiles(expired custody.IDSet) map[manifest.FileID]string {
	paths, files := map[manifest.FileID]string{}, expired.SelectFiles()
	if files.IsEmpty() {
		return paths
	}
	list := s.readUndelivered(history.Filter{})
	s.addExpiredLostFiles(list)
	for id := range files.All() {
		if !list.settled.Contains(manifest.MarkUnusable(id)) {
			paths[id] = ""
		}
	}
	for _, file := range append(list.listOrdinary(files), list.special...) {
		if id := cmp.Or(file.Replaces, file.ID); file.isPending() && file.ID != id {
			delete(paths, id)
		} else if _, isExpired := paths[id]; files.Contains(id) && (isExpired || file.state == fleet.FileExpired) {
			paths[id] = file.Path
		}
	}
	return paths
}

// recordEvents keeps the feed up to date until ctx ends.
func (s *Service) recordEvents(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			var changed <-chan struct{}
			s.Node.WithState(func(state *node.State) { changed = state.Changed() })
			s.feed.Observe()
			pauseAndWait(ctx, eventObservationPause, changed)
		}
	})
	for hasFailed := false; ctx.Err() == nil; {
		changed := s.feed.Observe()
		err := s.feed.Record()
		if err != nil && !hasFailed {
			s.Logger.Warn("new events are postponed", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			changed = nil
		}
		pauseAndWait(ctx, eventRecordingPause, changed)
	}
	group.Wait()
	_ = s.feed.Close() // Every visible event is durable.
}

// pauseAndWait returns after pause, once changed is closed or nil, and at the end of ctx.
func pauseAndWait(ctx context.Context, pause time.Duration, changed <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	if changed != nil {
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// streamEvents implements [api.EventsEndpoint].
func (s *Service) streamEvents(ctx context.Context, query api.EventQuery, emit func([]api.Event) error) error {
	cursor, err := events.ParseCursor(query.After)
	if err != nil {
		return api.MarkError(err, api.ErrInvalidRequest)
	}
	for {
		changed := s.feed.Observe()
		var emitter errgroup.Group // encodes one group while the next is described
		cursor, err = s.feed.Read(ctx, cursor, func(group []events.Event) error {
			described, err := s.describeEvents(group)
			if err = cmp.Or(emitter.Wait(), err); err == nil {
				emitter.Go(func() error { return emit(described) })
			}
			return err
		})
		err = cmp.Or(emitter.Wait(), err)
		if errors.Is(err, events.ErrInvalidCursor) {
			return api.MarkError(err, api.ErrInvalidCursor)
		} else if err != nil || !query.Follows {
			return err
		}
		pauseAndWait(ctx, eventFollowerPause, changed)
	}
}

func (s *Service) describeEvents(group []events.Event) ([]api.Event, error) {
	var ids custody.IDSetBuilder
	for _, event := range group {
		ids.AddRange(event.ID, 1)
	}
	entries, err := s.history.GetEntries(ids.Build())
	if err != nil {
		return nil, fmt.Errorf("describe the events from %s: %w", group[0].Cursor, err)
	}
	described := make([]api.Event, len(group))
	for index, event := range group {
		d := &described[index]
		*d = api.Event{Cursor: event.Cursor.String(), Type: event.Type.String(), Time: event.Time.UTC(), ID: event.ID.String(), Path: api.Path(event.Path)}
		entry := entries[event.ID]
		if entry == nil || event.Type == events.Expired { // Both replicas of the history may have lost it.
			d.Station = s.GetNodeName(event.ID.Station)
			continue
		}
		d.Station, d.Path, d.SizeBytes, d.SHA256 = entry.StationName, api.Path(entry.Path), &entry.SizeBytes, hex.EncodeToString(entry.SHA256[:])
		d.Destination, d.Unfinished, d.Duplicate = api.Path(s.deliveries.LocateFile(entry)), entry.IsUnfinished, entry.Outcome == history.Duplicate
		if d.Imported = entry.IsImported; event.Type == events.Delivered {
			d.Time = entry.SettledAt.UTC()
		} else if set, _ := dataset.Decode(entry.DataSet); event.Type == events.SetCompleted {
			d.MemberCount = new(int64(set.MemberCount))
		}
	}
	return described, nil
}
