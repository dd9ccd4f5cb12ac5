// Package bitstream packs values of up to [MaxBits] bits, most significant bit first.
package bitstream

import (
	"encoding/binary"
	"slices"
)

// MaxBits is the width of the widest value.
const MaxBits = 56

// Writer is a position in a buffer. It is a small value, so that the compiler keeps it in registers.
type Writer struct {
	bitOffset uint
	pending   uint64 // ends with the bits that have been written
}

// StartWriting extends b with room for maxBitCount bits, and returns the position of the first.
func StartWriting(b []byte, maxBitCount int) ([]byte, Writer) {
	buffer := slices.Grow(b, maxBitCount/8+8)
	return buffer[:cap(buffer)], Writer{bitOffset: 8 * uint(len(b))}
}

// WriteBits writes the low bitCount bits of value, and returns the position after them.
func (w Writer) WriteBits(buffer []byte, value uint64, bitCount uint) Writer {
	pending := w.pending<<(bitCount&63) | value&(1<<(bitCount&63)-1)
	offset := w.bitOffset / 8
	binary.BigEndian.PutUint64(buffer[offset:offset+8:offset+8], pending<<(-(w.bitOffset%8+bitCount)&63))
	return Writer{w.bitOffset + bitCount, pending}
}

// GetBitOffset returns the number of bits before the position.
func (w Writer) GetBitOffset() uint { return w.bitOffset }

// Len returns the number of bytes of the buffer that are in use. The last is padded with zeros.
func (w Writer) Len() int { return int(w.bitOffset+7) / 8 }

// ReadBits returns bitCount bits of data from bitOffset. Bits past the end of data are zero.
func ReadBits(data []byte, bitOffset, bitCount uint) uint64 {
	var word uint64
	if offset := int(bitOffset / 8); offset+8 <= len(data) {
		word = binary.BigEndian.Uint64(data[offset : offset+8 : offset+8])
	} else {
		for i := len(data) - 1; i >= offset; i-- {
			word = word>>8 | uint64(data[i])<<56
		}
	}
	return word << (bitOffset % 8) >> 1 >> (^bitCount & 63)
}

// Appender is a writer for values of up to 32 bits whose total size is not known in advance.
type Appender struct {
	data         []byte
	pending      uint64 // ends with the pendingCount bits that are not yet in data
	pendingCount uint
}

// Reset discards the bits and keeps the memory.
func (a *Appender) Reset() { *a = Appender{data: a.data[:0]} }

// AppendBits appends value, which must be less than 2^bitCount.
func (a *Appender) AppendBits(value uint32, bitCount uint) {
	a.pending = a.pending<<(bitCount&63) | uint64(value)
	a.pendingCount += bitCount
	if a.pendingCount >= 32 {
		a.pendingCount -= 32
		a.data = binary.BigEndian.AppendUint32(a.data, uint32(a.pending>>(a.pendingCount&63)))
	}
}

// CountBits returns the number of bits that have been appended.
func (a *Appender) CountBits() uint { return 8*uint(len(a.data)) + a.pendingCount }

// TakeBytes returns the bits, padded with zeros, and resets a. The result is valid until the next append.
func (a *Appender) TakeBytes() []byte {
	sizeBytes := (a.CountBits() + 7) / 8
	a.AppendBits(0, 32)
	data := a.data[:sizeBytes]
	a.Reset()
	return data
}
