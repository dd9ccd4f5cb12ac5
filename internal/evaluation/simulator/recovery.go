package simulator

import "courier/internal/evaluation/scenario"

// minBlackoutSeconds is the shortest time without any contact that counts as a blackout.
const minBlackoutSeconds = 3 * scenario.Day

// Recovery describes the time after the longest blackout of a scenario.
type Recovery struct {
	// FreshByteP50 and FreshByteP99 are the latencies of the files that were offered after it.
	FreshByteP50 scenario.Latency `json:"fresh_byte_p50_s"`
	FreshByteP99 scenario.Latency `json:"fresh_byte_p99_s"`
	// Drain is the time from its end until 99% of the bytes that had not been delivered before have arrived.
	Drain scenario.Latency `json:"drain_s"`
}

// measureRecovery returns nil if s has no blackout after its first contact.
func measureRecovery(s *scenario.Scenario, files []scenario.File, deliverySeconds []float64) *Recovery {
	var linkedSeconds, longestSeconds, endSeconds float64
	for _, c := range s.Contacts {
		if gapSeconds := c.StartSeconds - linkedSeconds; linkedSeconds > 0 && gapSeconds > longestSeconds {
			longestSeconds, endSeconds = gapSeconds, c.StartSeconds
		}
		linkedSeconds = max(linkedSeconds, c.EndSeconds)
	}
	if longestSeconds < minBlackoutSeconds {
		return nil
	}
	fresh := scenario.NewDistribution(files, deliverySeconds, func(index int) bool { return files[index].TimeSeconds >= endSeconds })
	waiting := make([]scenario.File, len(files))
	for index, file := range files {
		waiting[index] = scenario.File{TimeSeconds: endSeconds, SizeBytes: file.SizeBytes}
	}
	drain := scenario.NewDistribution(waiting, deliverySeconds, func(index int) bool { return deliverySeconds[index] > endSeconds })
	return &Recovery{fresh.ByteQuantile(0.5), fresh.ByteQuantile(0.99), drain.ByteQuantile(0.99)}
}
