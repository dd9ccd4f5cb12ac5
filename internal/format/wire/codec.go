// Package wire has the primitives of every binary format, on the network and on disk: big-endian
// fixed-size integers, varints, and length-prefixed byte strings.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// ErrMalformed is wrapped by every error of a [Decoder].
var ErrMalformed = errors.New("malformed encoding")

// AppendUint32 appends value as 4 bytes.
func AppendUint32[T ~uint32](b []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(b, uint32(value))
}

// AppendUint64 appends value as 8 bytes.
func AppendUint64[T ~uint64](b []byte, value T) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(value))
}

// AppendUvarint appends a value that is not negative.
func AppendUvarint[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](b []byte, value T) []byte {
	return binary.AppendUvarint(b, uint64(value))
}

// maxSize limits a number of bytes, so that sums of sizes do not overflow.
const maxSize = 1 << 56

// AppendSize appends a number of bytes, clamped to the range from 0 to 2^56.
func AppendSize(b []byte, size int64) []byte { return AppendUvarint(b, min(max(size, 0), maxSize)) }

// AppendVarint appends a signed value.
func AppendVarint[T ~int64](b []byte, value T) []byte { return binary.AppendVarint(b, int64(value)) }

// AppendTime appends the Unix seconds and the nanoseconds of value.
func AppendTime(b []byte, value time.Time) []byte {
	return AppendUvarint(AppendVarint(b, value.Unix()), value.Nanosecond())
}

// AppendBool appends value as one byte.
func AppendBool(b []byte, value bool) []byte {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends the length of value, then value.
func AppendBytes[T ~[]byte | ~string](b []byte, value T) []byte {
	return append(AppendUvarint(b, len(value)), value...)
}

// AppendList appends the number of items, then each item.
func AppendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = AppendUvarint(b, len(items))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// Decoder reads untrusted input. After the first error every read returns zero, so a caller
// decodes a whole structure and then checks [Decoder.Finish] once. Returned slices alias the input.
type Decoder struct {
	input []byte
	err   error
}

// NewDecoder returns a decoder of input.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// Failf records a violation of the caller's format, unless an error is already recorded.
func (d *Decoder) Failf(format string, args ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	d.input = nil
}

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.input) }

// Finish returns the first error, or an error if input remains.
func (d *Decoder) Finish() error {
	if len(d.input) > 0 {
		d.Failf("%d trailing bytes", len(d.input))
	}
	return d.err
}

// ReadFixed reads size bytes. The result has that length even after an error.
func (d *Decoder) ReadFixed(size int) []byte {
	if size > len(d.input) {
		d.Failf("%d bytes required, %d available", size, len(d.input))
		return make([]byte, size)
	}
	value := d.input[:size:size]
	d.input = d.input[size:]
	return value
}

// ReadRest reads all remaining bytes.
func (d *Decoder) ReadRest() []byte { return d.ReadFixed(len(d.input)) }

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 { return d.ReadFixed(1)[0] }

// ReadUint32 reverses [AppendUint32].
func (d *Decoder) ReadUint32() uint32 { return binary.BigEndian.Uint32(d.ReadFixed(4)) }

// ReadUint64 reverses [AppendUint64].
func (d *Decoder) ReadUint64() uint64 { return binary.BigEndian.Uint64(d.ReadFixed(8)) }

// ReadBool reverses [AppendBool].
func (d *Decoder) ReadBool() bool { return d.ReadBounded(1) == 1 }

// ReadUvarint reverses [AppendUvarint]. It accepts only the shortest encoding of a value.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.input)
	if size <= 0 || size > 1 && d.input[size-1] == 0 {
		d.Failf("invalid varint")
		return 0
	}
	d.input = d.input[size:]
	return value
}

// ReadBounded reads a uvarint that must not exceed limit.
func (d *Decoder) ReadBounded(limit uint64) uint64 {
	value := d.ReadUvarint()
	if value > limit {
		d.Failf("value %d exceeds the limit %d", value, limit)
		return 0
	}
	return value
}

// ReadInt reads a uvarint that fits in an int on every platform.
func (d *Decoder) ReadInt() int { return int(d.ReadBounded(math.MaxInt32)) }

// ReadSize reverses [AppendSize].
func (d *Decoder) ReadSize() int64 { return int64(d.ReadBounded(maxSize)) }

// ReadVarint reverses [AppendVarint].
func (d *Decoder) ReadVarint() int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadTime reverses [AppendTime].
func (d *Decoder) ReadTime() time.Time {
	return time.Unix(d.ReadVarint(), int64(d.ReadBounded(uint64(time.Second-1))))
}

// ReadCount reads the number of items that follow, of which each takes at least one byte.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(len(d.input)) {
		d.Failf("count %d exceeds the %d remaining bytes", count, len(d.input))
		return 0
	}
	return int(count)
}

// ReadBoundedCount is [Decoder.ReadCount] for at most maxCount items.
func (d *Decoder) ReadBoundedCount(maxCount int) int {
	count := d.ReadCount()
	if count > maxCount {
		d.Failf("count %d exceeds the limit %d", count, maxCount)
		return 0
	}
	return count
}

// ReadBytes reverses [AppendBytes].
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount()) }

// ReadString reverses [AppendBytes] and copies the result.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }

// ReadList reverses [AppendList]. It stops at the first error.
func ReadList[T any](d *Decoder, readItem func(*Decoder) T) []T {
	return ReadBoundedList(d, math.MaxInt, readItem)
}

// ReadBoundedList is [ReadList] for at most maxCount items.
func ReadBoundedList[T any](d *Decoder, maxCount int, readItem func(*Decoder) T) []T {
	count := d.ReadBoundedCount(maxCount)
	if count == 0 {
		return nil
	}
	const maxInitialCapacity = 1024 // count is untrusted
	items := make([]T, 0, min(count, maxInitialCapacity))
	for len(items) < count && d.err == nil {
		items = append(items, readItem(d))
	}
	return items
}
