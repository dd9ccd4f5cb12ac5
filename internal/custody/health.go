package custody

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

const maxWarningCodes = 64

// labelPattern admits no text that needs escaping in a terminal or a metric label.
var labelPattern = regexp.MustCompile(`^[\w.+-]{1,64}$`)

// Health is what a node reports to the operators at the base, beyond its [Profile]. Relays can read
// it, so it has no path and no free text.
type Health struct {
	SoftwareVersion  string
	ClockSkewSeconds int64
	DamagedPieces    int
	// WarningCodes are distinct and ascend.
	WarningCodes []string
	// Backlog is nil unless the author is a station.
	Backlog *Backlog
}

// Backlog summarizes a station's undelivered files. An absent time is 0.
type Backlog struct {
	PendingFiles, UnprotectedFiles, ExposedFiles, RefusedFiles int
	PendingBytes, UnprotectedBytes, ExposedBytes               int64
	OldestPendingAt, OldestRefusedAt, BaseNewsAt               fleet.Time
	// HoursUntilFull is negative if it is unknown.
	HoursUntilFull int64
}

// bundleSuffix ends the SoftwareVersion of a base that receives bundles, because relays of release 0.4.0 drop a report with a new field.
const bundleSuffix = "+bundles"

// MarkBundleSupport makes [Health.SupportsBundles] true.
func (h *Health) MarkBundleSupport() { h.SoftwareVersion += bundleSuffix }

// SupportsBundles reports whether the author receives bundles, and cannot be rolled back by a trial. h may be nil.
func (h *Health) SupportsBundles() bool {
	return h != nil && strings.HasSuffix(h.SoftwareVersion, bundleSuffix)
}

// decodingRatePrefix precedes a number of MB/s in SoftwareVersion, for the same reason. bundleSuffix follows it.
const decodingRatePrefix = "+jpeg"

// MarkDecodingRate sets [Health.GetDecodingRate], rounded to a power of two of MB/s so that it rarely changes. It must
// precede [Health.MarkBundleSupport].
func (h *Health) MarkDecodingRate(bytesPerSecond float64) {
	if bytesPerSecond > 0 {
		h.SoftwareVersion += decodingRatePrefix + strconv.Itoa(1<<int(min(max(math.Round(math.Log2(bytesPerSecond/1e6)), 0), 20)))
	}
}

// GetDecodingRate returns the bytes of fully recoded JPEG files that a base decodes in a second, or 0 if that is unknown. h may be nil.
func (h *Health) GetDecodingRate() float64 {
	if h == nil {
		return 0
	}
	_, number, _ := strings.Cut(strings.TrimSuffix(h.SoftwareVersion, bundleSuffix), decodingRatePrefix)
	megabytes, _ := strconv.ParseUint(number, 10, 32) // 0 if there is none
	return float64(megabytes) * 1e6
}

// GetVersion returns SoftwareVersion without its marks.
func (h *Health) GetVersion() string {
	version, _, _ := strings.Cut(strings.TrimSuffix(h.SoftwareVersion, bundleSuffix), decodingRatePrefix)
	return version
}

// HasWarning reports whether h has the warning code. h may be nil.
func (h *Health) HasWarning(code string) bool {
	return h != nil && slices.Contains(h.WarningCodes, code)
}

// Kind implements [Body].
func (*Health) Kind() Kind { return KindHealth }

// IsAuthorized implements [Body].
func (h *Health) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation || role != fleet.RoleAuthority && h.Backlog == nil
}

// Subject implements [Hint].
func (*Health) Subject() Chunk { return Chunk{} }

func (*Health) isObsolete(IDSet) bool { return false }

func (h *Health) appendTo(b []byte) []byte {
	b = wire.AppendBytes(b, h.SoftwareVersion)
	b = wire.AppendUvarint(wire.AppendVarint(b, h.ClockSkewSeconds), h.DamagedPieces)
	b = wire.AppendList(b, h.WarningCodes, wire.AppendBytes[string])
	backlog := h.Backlog
	if b = wire.AppendBool(b, backlog != nil); backlog == nil {
		return b
	}
	b = wire.AppendSize(wire.AppendUvarint(b, backlog.PendingFiles), backlog.PendingBytes)
	b = wire.AppendSize(wire.AppendUvarint(b, backlog.UnprotectedFiles), backlog.UnprotectedBytes)
	b = wire.AppendSize(wire.AppendUvarint(b, backlog.ExposedFiles), backlog.ExposedBytes)
	b = wire.AppendVarint(wire.AppendUvarint(b, backlog.RefusedFiles), backlog.OldestRefusedAt)
	b = wire.AppendVarint(wire.AppendVarint(b, backlog.OldestPendingAt), backlog.BaseNewsAt)
	return wire.AppendVarint(b, backlog.HoursUntilFull)
}

func readHealth(d *wire.Decoder) Body {
	health := &Health{
		SoftwareVersion:  readLabel(d),
		ClockSkewSeconds: d.ReadVarint(),
		DamagedPieces:    d.ReadInt(),
		WarningCodes:     wire.ReadBoundedList(d, maxWarningCodes, readLabel),
	}
	for index := 1; index < len(health.WarningCodes) && d.Err() == nil; index++ {
		if health.WarningCodes[index-1] >= health.WarningCodes[index] {
			d.Failf("warning code %d is out of order", index)
		}
	}
	if d.ReadBool() {
		health.Backlog = &Backlog{
			PendingFiles: d.ReadInt(), PendingBytes: d.ReadSize(),
			UnprotectedFiles: d.ReadInt(), UnprotectedBytes: d.ReadSize(),
			ExposedFiles: d.ReadInt(), ExposedBytes: d.ReadSize(),
			RefusedFiles: d.ReadInt(), OldestRefusedAt: fleet.Time(d.ReadVarint()),
			OldestPendingAt: fleet.Time(d.ReadVarint()), BaseNewsAt: fleet.Time(d.ReadVarint()),
			HoursUntilFull: d.ReadVarint(),
		}
	}
	return health
}

func readLabel(d *wire.Decoder) string {
	label := d.ReadString()
	if !labelPattern.MatchString(label) {
		d.Failf("label %.80q does not match %s", label, labelPattern)
	}
	return label
}

// GetHealth returns a node's health report, or nil.
func (l *Ledger) GetHealth(node fleet.NodeID) *Health {
	health, _ := l.GetHint(node, KindHealth, Chunk{}).(*Health)
	return health
}
