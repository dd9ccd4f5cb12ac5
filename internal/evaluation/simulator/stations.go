package simulator

import "courier/internal/evaluation/scenario"

// StationResult is the part of a run that concerns one station.
type StationResult struct {
	Name         string           `json:"name"`
	OfferedBytes int64            `json:"offered_bytes"`
	ByteP99      scenario.Latency `json:"byte_p99_s"`
	// TailShare is the station's share of the bytes that took at least the fleet's byte_p99.
	TailShare float64 `json:"tail_share"`
}

// measureStations returns a result for each station that was offered files, or nil if that is only one.
func measureStations(nodes []scenario.Node, files []scenario.File, deliverySeconds []float64, byteP99 scenario.Latency) (results []StationResult) {
	ownFiles, ownSeconds := make([][]scenario.File, len(nodes)), make([][]float64, len(nodes))
	tailBytes, totalTailBytes := make([]float64, len(nodes)), 0.0
	for index, file := range files {
		ownFiles[file.Station] = append(ownFiles[file.Station], scenario.File{TimeSeconds: file.TimeSeconds, SizeBytes: file.SizeBytes})
		ownSeconds[file.Station] = append(ownSeconds[file.Station], deliverySeconds[index])
		if scenario.Latency(deliverySeconds[index]-file.TimeSeconds) >= byteP99 {
			tailBytes[file.Station] += float64(file.SizeBytes)
			totalTailBytes += float64(file.SizeBytes)
		}
	}
	for station, node := range nodes {
		if own := scenario.MeasureDeliveries(ownFiles[station], ownSeconds[station]); own.OfferedFiles > 0 {
			results = append(results, StationResult{node.Name, own.OfferedBytes, own.ByteP99, tailBytes[station] / max(totalTailBytes, 1)})
		}
	}
	if len(results) < 2 {
		return nil
	}
	return results
}
