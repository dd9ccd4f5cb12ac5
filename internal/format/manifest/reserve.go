package manifest

// ComputeUrgentReserve returns the part of a station's quota that only urgent files may use: 2%.
func ComputeUrgentReserve(quotaBytes int64) int64 { return quotaBytes / 50 }
