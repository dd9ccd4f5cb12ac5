package store

import (
	"context"
	"errors"
	"io"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/station/spool"
)

var errPayloadDamaged = errors.New("the payload does not have its hash")

// runSalvage stores each damaged source again whose payload still has its hash, until ctx ends.
func (s *Station) runSalvage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.salvageRequests:
		}
		s.isSalvaging.Store(true)
		for _, src := range s.listSalvageCandidates() {
			switch err := s.salvageSource(ctx, src); {
			case ctx.Err() != nil:
				return
			case err == nil:
				s.spoolDirectory.RepairedPageCount.Add(1 + src.SizeBytes/spool.PageBytes)
				s.options.Logger.Warn("salvaged an intact file from a damaged spool file", "path", src.secret.Path, "file_id", src.ID)
			case errors.Is(err, errPayloadDamaged), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
				s.mutex.Lock()
				src.loss.isUnsalvageable = true
				s.mutex.Unlock()
			default:
				s.options.Logger.Debug("salvage will be tried again", "file_id", src.ID, "error", err)
			}
		}
		s.isSalvaging.Store(false)
	}
}

// IsSalvaging reports whether a pass over the damaged sources is due or under way.
func (s *Station) IsSalvaging() bool { return len(s.salvageRequests) > 0 || s.isSalvaging.Load() }

func (s *Station) listSalvageCandidates() (sources []*source) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, src := range s.lostSources {
		if src.loss != nil && src.loss.isPermanent && !src.loss.isUnsalvageable && src.status != statusObsolete {
			sources = append(sources, src)
		}
	}
	slices.SortFunc(sources, func(a, b *source) int { return a.ID.Compare(b.ID) })
	return sources
}

// salvageSource copies lost to a new spool file under its own ID. A first pass only hashes it, so that
// a damaged payload costs no write.
func (s *Station) salvageSource(ctx context.Context, lost *source) error {
	reader, err := s.spoolDirectory.OpenFile(lost.spool.name)
	if err != nil {
		return err
	}
	defer reader.Close()
	openPayload := func() io.Reader {
		return contextReader{ctx, io.NewSectionReader(reader.Unverified(), lost.offset, lost.SizeBytes)}
	}
	secret, err := verifyPayload(lost, openPayload())
	if err != nil {
		return err
	}
	m, err := manifest.Seal(lost.Header, secret, s.options.BaseKey, s.options.Signer)
	if err != nil {
		return err
	}
	if err := s.checkDiskSpace(lost.SizeBytes, 0, true, false); err != nil {
		return err
	}
	file, writer, err := s.createSpool()
	if err != nil {
		return err
	}
	if _, err := verifyPayload(lost, io.TeeReader(openPayload(), writer)); err != nil {
		return errors.Join(err, writer.Abort())
	}
	writer.Append(m.Encoded)
	return s.commitSpool(file, writer, []payload{{source: newSource(m, secret, lost.origin.Value()), replaced: lost, releaseSpace: func() {}}})
}

// verifyPayload returns the secret of src with its checkpoints, if payload is that of src.
func verifyPayload(src *source, payload io.Reader) (manifest.Secret, error) {
	secret, hasher := src.secret, manifest.NewHasher(src.Header)
	if !secret.Encoding.IsZero() {
		checksum := manifest.NewChecksum()
		if _, err := io.Copy(checksum, payload); err != nil || checksum.Sum32() == secret.Encoding.Checksum {
			return secret, err
		}
		return secret, errPayloadDamaged
	}
	if _, err := io.Copy(hasher, payload); err != nil {
		return secret, err
	}
	digest, checkpoints := hasher.Sum()
	if digest != secret.SHA256 {
		return secret, errPayloadDamaged
	}
	secret.Checkpoints = checkpoints
	return secret, nil
}

// contextReader fails once ctx has ended.
type contextReader struct {
	ctx context.Context
	io.Reader
}

func (r contextReader) Read(data []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(data)
}
