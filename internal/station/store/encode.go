package store

import (
	"cmp"
	"errors"
	"io"
	"time"

	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
)

// encodeInput writes the payload of the input to destination, and gives the file its ID and manifest.
func (s *Station) encodeInput(a *acceptance, destination io.Writer) (src *source, err error) {
	hasher := manifest.NewHasher(s.chooseHeader(a, a.Info.Size()))
	destination = &quotaWriter{station: s, acceptance: a, destination: destination}
	var checksum manifest.ChecksumWriter
	if a.delta.IsSpliced() {
		destination = io.MultiWriter(destination, &checksum)
	}
	if err := s.compressInput(a, destination, hasher); err != nil {
		return nil, err
	}
	if a.delta.IsSpliced() && a.encoded.Encoding.IsZero() { // the file's SHA-256 cannot vouch for the payload alone
		a.encoded.Encoding = manifest.Encoding{ContentBytes: a.encoded.PayloadBytes, Checksum: uint32(checksum)}
	}
	s.reportRoundTrip(a)
	return s.createSource(a, hasher)
}

func (s *Station) reportRoundTrip(a *acceptance) {
	if a.encoded.RoundTripErr != nil {
		s.options.Logger.Warn("compression failed its check, so part of the file is stored as it is; test the computer's memory",
			"path", a.Path, "error", a.encoded.RoundTripErr)
	}
}

// The longest waits for other acceptances before an input reserves its estimate: if dropping copies can make room for its
// whole size, and if only those acceptances can.
const (
	copyDropDelay = 250 * time.Millisecond
	estimateDelay = 30 * time.Second
	// commitDelay replaces copyDropDelay during a commit, whose bytes count twice: they are reserved and on the disk.
	commitDelay = 5 * time.Second
)

// admitInput reserves the space of the input before it is encoded. That is its whole size if it fits beside the kept
// copies, and otherwise an estimate of its payload. Most reservations are larger than their payloads, so an input that
// is not urgent first gives them some time to end, and no input is refused while there are any.
func (s *Station) admitInput(a *acceptance) error {
	for start := time.Now(); ; {
		released := s.watchReservations()
		if isWhole, err := s.reserveWholeSize(a); isWhole && err == nil {
			return nil
		} else if err != nil && !errors.Is(err, piece.ErrQuotaExceeded) {
			return err
		}
		released = cmp.Or(released, s.watchReservations())
		var timeout <-chan time.Time
		if delay := s.chooseAdmissionDelay(a) - time.Since(start); released != nil && delay > 0 {
			timeout = time.After(delay)
		} else {
			err := s.reserveEstimate(a)
			if released = cmp.Or(released, s.watchReservations()); released == nil || !errors.Is(err, piece.ErrQuotaExceeded) {
				return err
			}
		}
		a.ReleaseProcessor()
		select {
		case <-released:
		case <-timeout:
		case <-a.Context.Done():
			return a.Context.Err()
		}
	}
}

func (s *Station) chooseAdmissionDelay(a *acceptance) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requiredBytes := s.reservedBytes + a.Info.Size()
	switch {
	case a.Priority == manifest.PriorityUrgent:
		return 0
	case requiredBytes <= s.countAvailableBytes(a.Priority, s.totals.pendingBytes) &&
		spool.EstimateFileBytes(requiredBytes) <= s.disk.GetSpareBytes()+s.countReclaimableBytes():
		if s.committingCount > 0 {
			return commitDelay
		}
		return copyDropDelay
	}
	return estimateDelay
}

// watchReservations returns a channel that is closed when a reservation ends, or nil if there is none.
func (s *Station) watchReservations() <-chan struct{} {
	s.admissionMutex.Lock() // It hides the reservations that are about to be refused.
	defer s.admissionMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reservedBytes == 0 {
		return nil
	}
	if s.reservationEnded == nil {
		s.reservationEnded = make(chan struct{})
	}
	return s.reservationEnded
}

// reserveWholeSize does nothing unless the uncompressed input fits into the space that is really free.
func (s *Station) reserveWholeSize(a *acceptance) (isWhole bool, err error) {
	s.admissionMutex.Lock()
	defer s.admissionMutex.Unlock()
	spareBytes, err := s.estimateSpareDisk(a)
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	otherBytes := s.reservedBytes + s.waiters.CountClaimedBytes(s.describeOffer(a.Input))
	availableBytes := s.countAvailableBytes(a.Priority, s.totals.pendingBytes+otherBytes) - s.copies.sizeBytes
	s.mutex.Unlock()
	if a.reservedBytes = a.Info.Size(); a.lost != nil {
		a.reservedBytes = a.lost.SizeBytes
	} else if a.reservedBytes > availableBytes || spool.EstimateFileBytes(otherBytes+a.reservedBytes) > spareBytes {
		return false, nil
	}
	a.releaseSpace, err = s.reserveSpace(a, a.reservedBytes)
	return true, err
}

func (s *Station) reserveEstimate(a *acceptance) (err error) {
	if a.reservedBytes, err = s.estimatePayloadBytes(a); err != nil {
		return err
	}
	s.admissionMutex.Lock()
	defer s.admissionMutex.Unlock()
	a.releaseSpace, err = s.reserveSpace(a, a.reservedBytes)
	return err
}

func (s *Station) estimatePayloadBytes(a *acceptance) (sizeBytes int64, err error) {
	s.mutex.Lock()
	claimedBytes, hasClaim := s.waiters.FindClaim(s.describeOffer(a.Input))
	s.mutex.Unlock()
	switch sizeBytes = a.Info.Size(); {
	case a.lost != nil:
		return a.lost.SizeBytes, nil
	case a.isReissue: // it may exceed the quota
		return sizeBytes, nil
	case hasClaim: // an earlier attempt knows best
		return min(sizeBytes, claimedBytes), nil
	}
	sizeBytes, err = s.codec.EstimatePayloadBytes(a.File, sizeBytes)
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return 0, ErrChanged
	}
	return sizeBytes, err
}

// A quotaWriter passes on the payload of an acceptance, and extends its reservation if that was too low.
type quotaWriter struct {
	station      *Station
	acceptance   *acceptance
	destination  io.Writer
	payloadBytes int64
	chunkCount   int64
}

func (w *quotaWriter) Write(chunk []byte) (int, error) {
	w.payloadBytes += int64(len(chunk))
	w.chunkCount++
	if w.payloadBytes > w.acceptance.reservedBytes {
		remainingBytes := max(w.acceptance.Info.Size()-w.chunkCount*compression.ChunkBytes, 0)
		projectedBytes := w.payloadBytes + remainingBytes/compression.ChunkBytes*(w.payloadBytes/w.chunkCount)
		if err := w.station.extendReservation(w.acceptance, projectedBytes); err != nil {
			return 0, err
		}
	}
	return w.destination.Write(chunk)
}

func (s *Station) extendReservation(a *acceptance, totalBytes int64) error {
	releaseExtension, err := s.reserveSpace(a, totalBytes-a.reservedBytes)
	sparedBytes := s.countSparedBytes(a)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.updateWaiter(a.Input, totalBytes, sparedBytes, errors.Is(err, piece.ErrQuotaExceeded))
		return err
	}
	releaseEarlier := a.releaseSpace
	a.reservedBytes = totalBytes
	a.releaseSpace = func() {
		releaseEarlier()
		releaseExtension()
	}
	return nil
}
