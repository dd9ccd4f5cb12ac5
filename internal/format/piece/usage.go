package piece

import "courier/internal/format/wire"

// Usage is the disk use of a store. QuotaBytes is the configured quota, or less while the file
// system has less space.
type Usage struct {
	UsedBytes  int64
	QuotaBytes int64
}

// FreeBytes returns the unused part of the quota.
func (u Usage) FreeBytes() int64 { return max(u.QuotaBytes-u.UsedBytes, 0) }

// AppendUsage appends the encoding of u.
func AppendUsage(b []byte, u Usage) []byte {
	return wire.AppendSize(wire.AppendSize(b, u.UsedBytes), u.QuotaBytes)
}

// ReadUsage reverses [AppendUsage].
func ReadUsage(d *wire.Decoder) Usage { return Usage{d.ReadSize(), d.ReadSize()} }
