package effort

import (
	"time"

	"courier/internal/format/compression"
)

const (
	// maxBaseShare is the part of its time for which the base may decode. It needs the rest for bursts and for its other work.
	maxBaseShare = 0.5
	// A relay may arrive before the full model has finished a backlog of maxFullModelTime.
	maxFullModelTime = 10 * time.Minute
)

// Models says which models of JPEG scans a station may use. The light one saves four fifths as much as the full one, in two
// fifths of the time.
type Models struct {
	AllowsFull, AllowsLight bool
	// IsConnected reports that a relay is taking payloads.
	IsConnected bool
}

// LimitToBase returns m without the models that would keep the base decoding for more than maxBaseShare of its time. intakeRate
// is the mean bytes per second that it receives from all stations. decodingRate is [compression.Codec.GetDecodingRate] at the base.
func (m Models) LimitToBase(intakeRate, decodingRate float64) Models {
	if decodingRate > 0 {
		m.AllowsFull = m.AllowsFull && intakeRate <= maxBaseShare*decodingRate
		m.AllowsLight = m.AllowsLight && intakeRate <= maxBaseShare*decodingRate*compression.LightModelSpeedup
	}
	return m
}

// Allows reports whether an entry of method can be improved.
func (m Models) Allows(method Method) bool {
	return method == Fast || m.AllowsFull || method == Recoding && m.AllowsLight
}

// prefersLight reports whether scans get the light model first, while backlogBytes of them wait for coderCount coders.
func (m Models) prefersLight(backlogBytes int64, coderCount int) bool {
	fullTime := time.Duration(backlogBytes/int64(coderCount)) * methodProperties[Recoding].costPerByte
	return m.AllowsLight && (!m.AllowsFull || m.IsConnected || fullTime > maxFullModelTime)
}
