package store

import (
	"fmt"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/station/store/production"
	"courier/internal/storage/buffer"
)

// sourceReader is the [production.Payload] of one file.
type sourceReader struct {
	*source
	station *Station
	content *spool.Reader
}

func (s *Station) openSource(id manifest.FileID) (*sourceReader, error) {
	src, err := s.getSource(id)
	if err != nil {
		return nil, err
	}
	content, err := s.spoolDirectory.OpenFile(src.spool.name)
	if err != nil {
		if current, _ := s.getSource(id); current != src { // compacted or settled meanwhile
			return s.openSource(id)
		}
		return nil, s.handleReadError(src, err)
	}
	return &sourceReader{src, s, content}, nil
}

// readManifest seals an equivalent of the stored manifest if that has the present key, because reading it takes three seeks.
func (r *sourceReader) readManifest() (*manifest.Manifest, error) {
	if _, hasCurrentKey := r.station.currentKeyRuns.Load(r.ID.Epoch); hasCurrentKey || r.ID.Epoch == r.station.epoch {
		return manifest.Seal(r.Header, r.secret, r.station.options.BaseKey, r.station.options.Signer)
	}
	scratch := acquireScratch(r.manifestBytes)
	defer buffer.Release(scratch)
	encoded, err := r.content.ReadContent(scratch, r.offset+r.SizeBytes, r.manifestBytes)
	if err != nil {
		return nil, r.station.handleReadError(r.source, err)
	}
	decoded, err := manifest.Decode(encoded)
	if err != nil {
		return nil, r.station.handleReadError(r.source, fmt.Errorf("the manifest is %w: %w", spool.ErrDamaged, err))
	}
	return decoded, nil
}

// acquireScratch returns length bytes, with the extra capacity that reading a spool needs.
func acquireScratch(length int) []byte { return buffer.Acquire(length + spool.ReadSlackBytes)[:length] }

// ReadBytes implements [production.Payload]. If scratch is too small, it allocates the result.
func (r *sourceReader) ReadBytes(scratch []byte, offset int64, length int) ([]byte, error) {
	data, err := r.content.ReadContent(scratch, r.offset+offset, length)
	if err != nil {
		return nil, r.station.handleReadError(r.source, err)
	}
	return data, nil
}

// ChooseReadLength implements [production.Payload].
func (r *sourceReader) ChooseReadLength(offset int64, maxLength int) int {
	return spool.ChooseReadLength(r.offset+offset, maxLength)
}

// Close implements [production.Payload].
func (r *sourceReader) Close() error { return r.content.Close() }

func (s *Station) newProducer() *production.Producer {
	return production.New(production.Options{
		Memory: s.memory.contacts,
		FS:     s.options.FS, StateDirectory: s.options.Directory, CacheDirectory: s.spoolDirectory.GetPath(""),
		Logger: s.options.Logger, Signer: s.options.Signer, MeasureCacheRoom: s.measureCacheRoom,
		OpenPayload: func(id manifest.FileID) (production.Payload, error) {
			if id.IsBundle() {
				return s.backlog.OpenPayload(id)
			} else if id.IsExport() {
				return s.exports.OpenPayload(id)
			}
			return s.openSource(id)
		},
	})
}

// ReadPieces implements [piece.Source]. It produces any of the 256 indexes. If the stored copy is
// beyond repair, it tells the observer and returns an error wrapping [piece.ErrNotFound].
func (s *Station) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	if id.IsBundle() {
		payload, err := s.backlog.OpenPayload(id)
		if err != nil {
			return err
		}
		return s.producer.ReadPieces(payload.Header, payload.Key, payload, ranges, open)
	} else if id.IsExport() {
		payload, err := s.exports.OpenPayload(id)
		if err != nil {
			return err
		}
		defer payload.Close()
		return s.producer.ReadPieces(payload.Header, payload.Key, payload, ranges, open)
	}
	reader, err := s.openSource(id)
	if err != nil {
		return err
	}
	defer reader.Close()
	s.mutex.Lock()
	reader.wasSent = true
	s.mutex.Unlock()
	return s.producer.ReadPieces(reader.Header, reader.secret.Key, reader, ranges, open)
}

// offerPayload tells the scheduler and the parity cache of a payload that can travel.
func (s *Station) offerPayload(header manifest.Header) {
	s.options.Observer.AddSource(header)
	s.producer.AddPayload(header)
}

// withdrawPayload reverses offerPayload.
func (s *Station) withdrawPayload(id manifest.FileID) {
	s.options.Observer.RemoveSource(id)
	s.producer.RemovePayloads([]manifest.FileID{id})
}
