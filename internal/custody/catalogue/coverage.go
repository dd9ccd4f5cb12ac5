package catalogue

import (
	"bytes"
	"compress/flate"
	"crypto/hpke"
	"io"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/wire"
)

const (
	coverageVersion = 1
	// MaxDayCount limits the days of a [Coverage].
	MaxDayCount = 10_000
)

// Coverage completes a station's exceptions, whose lists are truncated. It follows their DEFLATE stream.
type Coverage struct {
	// Until is the closing time of the last day of which the station knows every file, or 0.
	Until fleet.Time
	// RestoredAt is when the station's store was last restored, or 0.
	RestoredAt fleet.Time
	// Days are those that have closed and lack data, in ascending order.
	Days []DayGap
}

// DayGap is what one date lacks.
type DayGap struct {
	Date string
	// Undelivered has the pending and the expired files that count on Date.
	Undelivered custody.IDSet
	// UnnamedCount files are not accepted, and have no entry.
	UnnamedCount int
}

// AppendCoverage appends the encoding of c.
func AppendCoverage(b []byte, c Coverage) []byte {
	b = wire.AppendVarint(wire.AppendVarint(append(b, coverageVersion), c.Until), c.RestoredAt)
	return wire.AppendList(b, c.Days, func(b []byte, day DayGap) []byte {
		return wire.AppendUvarint(custody.AppendIDSet(wire.AppendBytes(b, day.Date), day.Undelivered), day.UnnamedCount)
	})
}

// ReadCoverage reverses [AppendCoverage].
func ReadCoverage(d *wire.Decoder) Coverage {
	if version := d.ReadUint8(); version != coverageVersion {
		d.Failf("coverage has version %d, expected %d", version, coverageVersion)
	}
	c := Coverage{Until: fleet.Time(d.ReadVarint()), RestoredAt: fleet.Time(d.ReadVarint())}
	c.Days = wire.ReadList(d, func(d *wire.Decoder) DayGap { return DayGap{d.ReadString(), custody.ReadIDSet(d), d.ReadInt()} })
	return c
}

// CountFittingEntries returns how many of entries one record holds.
func CountFittingEntries(entries []Entry) int {
	fitting, _ := decodeEntries(0, encodeEntries(entries)) // On an error, none counts as named.
	return len(fitting)
}

// SealReport returns the record of a station's exceptions and its coverage.
func SealReport(station fleet.NodeID, entries []Entry, coverage Coverage, baseKey hpke.PublicKey) (*custody.Exceptions, error) {
	sealed, err := sealWithTrailer(domain, station, encodeEntries(entries), AppendCoverage(nil, coverage), baseKey)
	return &custody.Exceptions{Station: station, Sealed: sealed}, err
}

// OpenCoverage returns the coverage in exceptions. exists is false if there is none that this release can read.
func OpenCoverage(exceptions *custody.Exceptions, baseKey hpke.PrivateKey) (coverage Coverage, exists bool) {
	info := wire.AppendUint32([]byte(domain), exceptions.Station)
	opened, err := hpke.Open(baseKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, exceptions.Sealed)
	if err != nil {
		return Coverage{}, false
	}
	reader := bytes.NewReader(opened) // It is an io.ByteReader, so flate reads no byte beyond its stream.
	if count, err := io.Copy(io.Discard, io.LimitReader(flate.NewReader(reader), maxPlaintextBytes+1)); err != nil || count > maxPlaintextBytes {
		return Coverage{}, false
	}
	d := wire.NewDecoder(opened[len(opened)-reader.Len():])
	coverage = ReadCoverage(d)
	return coverage, d.Finish() == nil
}
