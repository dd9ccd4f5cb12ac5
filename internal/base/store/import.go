package store

import (
	"errors"
	"fmt"

	"courier/internal/base/store/delivery"
	"courier/internal/custody"
	"courier/internal/storage/history/export"
	"courier/internal/storage/vfs"
)

// importRows assembles a chunk of an export, and returns nil once it has acked that.
func (s *Store) importRows(file *stagedFile) error {
	stationName, isKnown := s.options.GetStationName(file.ID.Station)
	if !isKnown {
		return fmt.Errorf("the certificate of station %s is unknown", file.ID.Station)
	}
	if err := s.assembleFile(file); err != nil {
		return err
	}
	s.importMutex.Lock()
	defer s.importMutex.Unlock()
	payload := make([]byte, file.SizeBytes)
	err := file.Data.Read(func(data vfs.File) error {
		_, err := data.ReadAt(payload, 0)
		return err
	})
	if err != nil {
		return err
	}
	ids := custody.NewIDSet(file.ID)
	if chunk, err := export.Decode(file.ID.Station, payload); err != nil { // Without a receipt, the station exports them again.
		s.options.Logger.Warn("cannot import the rows of a station", "station", stationName, "error", err)
	} else if ids, err = s.deliveries.ImportChunk(file.ID, chunk, stationName, s.options.Now()); err != nil {
		return err
	}
	s.options.Observer.MarkDelivered(ids)
	s.deliveries.RequestReview()
	_, _ = s.deliveries.Review() // Maintain retries and reports a failure.
	s.mutex.Lock()
	for _, held := range s.filesByState[stateHeld].listSorted() {
		if errors.Is(held.err, errAwaitsImport) || errors.Is(held.err, delivery.ErrUndecided) {
			s.dependencies.wakeFile(held)
		}
	}
	isStaged := file.state == stateAssembling
	if isStaged {
		file.err = nil
		s.setState(file, stateDelivered)
	}
	s.mutex.Unlock()
	if isStaged {
		s.removeDelivered(file)
	}
	return nil
}

// FinishImport acks the imported files, whose acks every node may have lost, and ends the growing files that they supersede.
func (s deliverer) FinishImport(ids custody.IDSet) {
	s.options.Observer.MarkDelivered(ids)
	for _, c := range s.chains.listChains(func(view *chainView) bool { return view.location != "" }) {
		s.chains.updateLink(new(s.chains.getView(c.id).entry))
	}
}

// reviewUndecided retries the files that the base can now place.
func (s *Store) reviewUndecided() error {
	hasReleased, err := s.deliveries.Review()
	if hasReleased {
		s.retryFiles(stateHeld)
	}
	return err
}
