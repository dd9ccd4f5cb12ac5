package push

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/piece"
	"courier/internal/node"
)

// listStores returns the store from which the node sends, and at the base also its mirror.
func (s *Service) listStores() []*pieceStore {
	if s.mirror == nil {
		return []*pieceStore{s.pieceStore}
	}
	return []*pieceStore{s.pieceStore, s.mirror}
}

// hasEveryPiece reports whether push is complete, or will be after [Service.syncMirror]. It requires the
// node's mutex.
func (s *Service) hasEveryPiece(push *custody.Push) bool {
	var indexes piece.IndexSet
	for _, store := range s.listStores() {
		indexes = indexes.Union(store.held[push.ID])
	}
	return indexes.Len() == int(push.K)
}

// syncMirror durably gives each of the base's two stores the pieces that only the other has. A relay replaces
// a damaged piece from the base, but the base has no other source, and cannot sign a piece again.
func (s *Service) syncMirror() error {
	if s.mirror == nil {
		return nil
	}
	s.mirrorMutex.Lock()
	defer s.mirrorMutex.Unlock()
	return errors.Join(s.copyMissingPieces(s.mirror), s.mirror.copyMissingPieces(s.pieceStore))
}

func (p *pieceStore) copyMissingPieces(source *pieceStore) (err error) {
	var missing []piece.ID
	p.core.Node.WithState(func(*node.State) {
		for _, id := range slices.SortedFunc(maps.Keys(source.held), custody.ComparePushIDs) {
			for index := range source.held[id].Subtract(p.held[id]).All() {
				missing = append(missing, piece.ID{File: id, Index: index})
			}
		}
	})
	if len(missing) == 0 {
		return nil
	}
	for _, id := range missing {
		if copyErr := p.copyPiece(source, id); copyErr != nil && err == nil {
			err = fmt.Errorf("copy piece %s to %s: %w", id, p.directory, copyErr)
		}
	}
	return errors.Join(err, p.commitPieces())
}

func (p *pieceStore) copyPiece(source *pieceStore, id piece.ID) error {
	m, err := source.GetManifest(id.File)
	if err != nil {
		return err
	}
	var createErr error
	err = source.ReadPieces(id.File, []piece.Range{{Index: id.Index}}, func(r piece.Range) (writer piece.Writer) {
		if writer, createErr = p.PrepareFile(m)(r); createErr != nil {
			return piece.DiscardWriter{}
		}
		return writer
	})
	return errors.Join(createErr, err)
}
