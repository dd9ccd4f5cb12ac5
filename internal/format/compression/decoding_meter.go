package compression

import (
	"sync"
	"time"
)

// LightModelSpeedup is how many times faster the light model decodes than the full one.
const LightModelSpeedup = 3

const (
	minMeasuredBytes = 16 << 20
	// Beyond maxMeasuredBytes, earlier chunks lose half of their weight.
	maxMeasuredBytes = 1 << 30
)

// A decodingMeter measures how long a coder takes for recoded JPEG scans, as if all had the full model.
type decodingMeter struct {
	mutex        sync.Mutex
	contentBytes int64
	duration     time.Duration
}

func (m *decodingMeter) addChunk(body []byte, contentBytes int, duration time.Duration) {
	if !isRecoded(body) {
		return
	}
	if body[0] == methodLightJPEG {
		duration *= LightModelSpeedup
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.contentBytes > maxMeasuredBytes {
		m.contentBytes, m.duration = m.contentBytes/2, m.duration/2
	}
	m.contentBytes, m.duration = m.contentBytes+int64(contentBytes), m.duration+duration
}

// GetDecodingRate returns the bytes of JPEG files that all coders decode in a second with the full model, or 0 if the codec has
// decoded too few.
func (codec *Codec) GetDecodingRate() float64 {
	m := &codec.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.contentBytes < minMeasuredBytes || m.duration <= 0 {
		return 0
	}
	return float64(m.contentBytes) / m.duration.Seconds() * float64(codec.CountCoders())
}
