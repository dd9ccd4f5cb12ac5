package audit

// Resources is what a set of daemons used. CPUSeconds and WrittenBytes are their totals, and every
// other figure is that of the largest. Memory, descriptors and writes are measured on Linux only.
type Resources struct {
	PeakRSSBytes    int64     `json:"peak_rss_bytes,omitempty"`
	PeakDescriptors int       `json:"peak_descriptors,omitempty"` // sampled with each status
	CPUSeconds      float64   `json:"cpu_s"`
	WrittenBytes    int64     `json:"written_bytes,omitempty"` // to block devices
	Initial         Footprint `json:"initial"`                 // before the first offer or contact
	Final           Footprint `json:"final"`                   // after the cooldown, of the nodes that are up
}

// Footprint is what a daemon holds at one time.
type Footprint struct {
	RSSBytes int64 `json:"rss_bytes,omitempty"`
	// AnonymousBytes is the part of RSSBytes that is not pages of the executable.
	AnonymousBytes int64 `json:"anonymous_bytes,omitempty"`
	Descriptors    int   `json:"descriptors,omitempty"`
	DiskBytes      int64 `json:"disk_bytes"` // allocated to payload and metadata
}

// Merge returns what the daemons of r and other used together.
func (r Resources) Merge(other Resources) Resources {
	return Resources{
		PeakRSSBytes:    max(r.PeakRSSBytes, other.PeakRSSBytes),
		PeakDescriptors: max(r.PeakDescriptors, other.PeakDescriptors),
		CPUSeconds:      r.CPUSeconds + other.CPUSeconds,
		WrittenBytes:    r.WrittenBytes + other.WrittenBytes,
		Initial:         r.Initial.merge(other.Initial),
		Final:           r.Final.merge(other.Final),
	}
}

func (f Footprint) merge(other Footprint) Footprint {
	return Footprint{
		RSSBytes:       max(f.RSSBytes, other.RSSBytes),
		AnonymousBytes: max(f.AnonymousBytes, other.AnonymousBytes),
		Descriptors:    max(f.Descriptors, other.Descriptors),
		DiskBytes:      max(f.DiskBytes, other.DiskBytes),
	}
}
