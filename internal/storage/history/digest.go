package history

import (
	"crypto/sha256"
	"time"

	"courier/internal/format/wire"
)

// ContentDigestBytes is the length of a result of [ContentKey.ComputeDigest].
const ContentDigestBytes = 12

// ComputeDigest identifies k among the keys of one station. It is part of the wire format.
func (k ContentKey) ComputeDigest() string {
	encoded := wire.AppendTime(wire.AppendBytes(nil, k.Path), time.Unix(k.modTimeSeconds, int64(k.modTimeNanoseconds)))
	digest := sha256.Sum256(append(encoded, k.sha256[:]...))
	return string(digest[:ContentDigestBytes])
}
