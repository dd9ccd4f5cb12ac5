package store

import (
	"io"

	"courier/internal/format/compression"
	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/effort"
)

// This file applies the policy of package effort to one acceptance.

// minDeferredBytes is the size from which an improvement saves more than its second manifest, commit and ack cost.
const minDeferredBytes = 256 << 10

// RecodingConditions is what decides, besides the station's load, how files are compressed.
type RecodingConditions struct {
	// IsBaseCapable reports that the base is known to decode recoded JPEG scans.
	IsBaseCapable bool
	// MayUseLightModel reports that neither the base nor this station runs release 0.4.0, or may return to it after a trial.
	MayUseLightModel bool
	// BaseIntakeRate and BaseDecodingRate are the arguments of [effort.Models.LimitToBase].
	BaseIntakeRate, BaseDecodingRate float64
	// IsConnected and SlowestRate are those of [effort.Links].
	IsConnected bool
	SlowestRate float64
}

func (c RecodingConditions) getModels() effort.Models {
	models := effort.Models{AllowsFull: c.IsBaseCapable, AllowsLight: c.MayUseLightModel, IsConnected: c.IsConnected}
	return models.LimitToBase(c.BaseIntakeRate, c.BaseDecodingRate)
}

// compressInput writes the payload of the input to payload and its content to digest. It sets a.encoded and a.improvement.
func (s *Station) compressInput(a *acceptance, payload, digest io.Writer) (err error) {
	codec, sizeBytes := s.codec, a.Info.Size()
	var policy compression.RecodingPolicy
	switch {
	case a.lost != nil && a.lost.secret.Encoding.IsZero(): // The pieces on relays stay useful only if the payload is the same.
		a.encoded, err = codec.Store(a.Context, payload, digest, a, sizeBytes)
		return err
	case a.lost != nil:
		codec = codec.WithLightModel(a.lost.secret.Encoding.HasLightModel)
		policy = func(chunkIndex int64) bool { return chunkIndex < a.lost.secret.Encoding.RecodedChunkCount }
	case a.isImprovement:
		codec, policy = codec.WithLowPriority().WithLightModel(a.isLight), func(int64) bool {
			models := s.getModels()
			return a.isLight && models.AllowsLight || !a.isLight && models.AllowsFull
		}
	case s.options.GetRecodingConditions == nil || a.isReissue || a.prefixID != manifest.FileID{}: // A prefix never crosses a link.
	default:
		return s.compressWithinBudget(a, payload, digest)
	}
	a.encoded, err = codec.Encode(a.Context, payload, digest, a, sizeBytes, policy)
	return err
}

func (s *Station) compressWithinBudget(a *acceptance, payload, digest io.Writer) (err error) {
	sizeBytes, mayDefer := a.Info.Size(), s.mayDeferCompression(a)
	refund, isAllowed := func(int64) {}, true
	if mayDefer {
		refund, isAllowed = s.budget.Spend(effort.Fast, sizeBytes, s.describeLinks(s.options.GetRecodingConditions()), true)
	}
	if isAllowed {
		a.encoded, err = s.codec.Encode(a.Context, payload, digest, a, sizeBytes, s.newRecodingPolicy(a, mayDefer))
		refund(sizeBytes - a.encoded.CompressibleBytes)
	} else {
		a.encoded, err = s.codec.Store(a.Context, payload, digest, a, sizeBytes)
	}
	switch mayShrink := !isAllowed && a.encoded.CompressibleBytes > sizeBytes/minImprovementDivisor; {
	case mayDefer && a.encoded.HasUnrecodedScans && (!mayShrink || s.getModels().Allows(effort.Recoding)):
		a.improvement = &effort.Entry{Method: effort.Recoding, ContentBytes: sizeBytes}
	case mayShrink:
		a.improvement = &effort.Entry{Method: effort.Fast, ContentBytes: sizeBytes}
	}
	a.isMember = a.isMember && a.improvement == nil // Only a file that travels alone can be replaced.
	return err
}

// newRecodingPolicy decides about each chunk, or once about the rest of the file if an improvement would recode all of it.
func (s *Station) newRecodingPolicy(a *acceptance, mayDefer bool) compression.RecodingPolicy {
	var allowedBytes int64
	return func(chunkIndex int64) bool {
		offset := chunkIndex * compression.ChunkBytes
		if offset < allowedBytes {
			return true
		}
		conditions := s.options.GetRecodingConditions()
		if !conditions.getModels().AllowsFull || conditions.IsConnected && a.Priority == manifest.PriorityUrgent {
			return false
		}
		if allowedBytes = a.Info.Size(); !mayDefer {
			allowedBytes = min(allowedBytes, offset+compression.ChunkBytes)
		}
		_, isAllowed := s.budget.Spend(effort.Recoding, allowedBytes-offset, s.describeLinks(conditions), mayDefer)
		return isAllowed
	}
}

// mayDeferCompression reports whether an improvement could replace the payload of the input. A station that is half full
// compresses at once, so that uncompressed payloads do not make it refuse files.
func (s *Station) mayDeferCompression(a *acceptance) bool {
	isPlainVersion := a.delta == nil && a.replaced == nil && a.ResendOf == manifest.FileID{} && !a.IsUnfinished
	if !isPlainVersion || a.Priority == manifest.PriorityUrgent || a.Info.Size() < minDeferredBytes || a.reservedBytes < a.Info.Size() || s.countOptionalRoom() <= 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usedBytes := s.totals.pendingBytes + s.totals.retainedBytes + s.reservedBytes
	return usedBytes <= s.options.QuotaBytes/2 && spool.EstimateFileBytes(usedBytes+s.reservedBytes) <= s.disk.GetSpareBytes()
}

func (s *Station) describeLinks(conditions RecodingConditions) effort.Links {
	contactAge := s.options.Now().Sub(*s.contactStartedAt.Load()).Abs()
	return effort.Links{IsConnected: conditions.IsConnected, ContactAge: contactAge, SlowestRate: conditions.SlowestRate, DiskRate: s.spoolDirectory.Meter.GetRate()}
}

func (s *Station) getModels() effort.Models {
	if s.options.GetRecodingConditions == nil {
		return effort.Models{}
	}
	return s.options.GetRecodingConditions().getModels()
}

// GetLoad returns the argument of [effort.Precedence.Update].
func (s *Station) GetLoad() effort.Load {
	return effort.Load{IsAccepting: s.improvements.IsPaused(), WriteTime: s.spoolDirectory.Meter.GetBusyTime(), LacksCoderMemory: s.codec.IsShortOfMemory()}
}
