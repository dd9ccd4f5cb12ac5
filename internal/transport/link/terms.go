package link

import (
	"fmt"
	"time"

	"courier/internal/format/wire"
	"courier/internal/scheduler"
)

// Terms is what a node says about the link in the handshake of protocol version 3. The zero value says nothing.
type Terms struct {
	// IsOwner is set if the sender has configured the link. Otherwise it only reports its own count.
	IsOwner bool
	Limits
	// key distinguishes the owner's links.
	key uint32
	// RedialDelay is how long the receiver must not dial the sender's address after this connection.
	RedialDelay time.Duration
	usedBytes   int64
	clock       clockReading
}

// maxSeconds keeps a duration on the wire within the range of [time.Duration].
const maxSeconds = 1 << 32

// Encode returns no bytes for the zero value.
func (t Terms) Encode() []byte {
	if t == (Terms{}) {
		return nil
	}
	b := wire.AppendSize(wire.AppendUvarint(wire.AppendBool(nil, t.IsOwner), t.MinPriority), t.MaxBytesPerDay)
	b = wire.AppendUvarint(wire.AppendUint32(b, t.key), min(t.RedialDelay, day)/time.Second)
	return wire.AppendUvarint(wire.AppendUint64(wire.AppendSize(b, t.usedBytes), t.clock.ID), t.clock.Runtime/time.Second)
}

// DecodeTerms reverses [Terms.Encode].
func DecodeTerms(encoded []byte) (t Terms, err error) {
	if len(encoded) == 0 {
		return t, nil
	}
	d := wire.NewDecoder(encoded)
	t.IsOwner = d.ReadBool()
	t.Limits = Limits{scheduler.MinPriority(d.ReadBounded(uint64(scheduler.MinPriorityNone))), d.ReadSize()}
	t.key, t.RedialDelay = d.ReadUint32(), time.Duration(d.ReadBounded(uint64(day/time.Second)))*time.Second
	t.usedBytes = d.ReadSize()
	t.clock = clockReading{d.ReadUint64(), time.Duration(d.ReadBounded(maxSeconds)) * time.Second}
	if t == (Terms{}) {
		d.Failf("empty terms must have no bytes")
	}
	if err := d.Finish(); err != nil {
		return Terms{}, fmt.Errorf("decode the terms of the link: %w", err)
	}
	return t, nil
}
