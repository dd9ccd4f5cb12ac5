package scenario

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestMeasureDeliveries(t *testing.T) {
	// 99 small files take 1 to 99 s, and one with 2% of the bytes is undelivered.
	files, deliverySeconds := []File{{SizeBytes: 20}}, NewDeliveryTimes(1)
	for latency := 1.0; latency < 100; latency++ {
		files, deliverySeconds = append(files, File{TimeSeconds: 500, SizeBytes: 10}), append(deliverySeconds, 500+latency)
	}
	files[7].Priority = PriorityUrgent
	result := MeasureDeliveries(files, deliverySeconds)
	expected := Result{100, 99, 1, 1010, 990, 51, Latency(math.Inf(1)), 99, 7, 0, Traffic{}, []string{}}
	if !reflect.DeepEqual(result, expected) {
		t.Errorf("MeasureDeliveries = %+v, expected %+v", result, expected)
	}
	encoded, err := json.Marshal(result)
	if err != nil || !strings.Contains(string(encoded), `"byte_p99_s":null`) || !strings.Contains(string(encoded), `"violations":[]`) {
		t.Errorf("JSON = %s, %v, expected a null byte_p99_s and an empty list of violations", encoded, err)
	}
	var decoded Result
	if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded JSON = %+v, %v, expected %+v", decoded, err, expected)
	}
}

func TestScaleCopiesTheScenario(t *testing.T) {
	scaled := sampleScenario.Scale(0.001)
	actual := []float64{float64(scaled.Files[0].SizeBytes), float64(scaled.Files[1].SizeBytes), float64(scaled.Nodes[2].DiskBytes), scaled.Contacts[1].MbitPerSecond}
	if expected := []float64{0, 1, 7, 0.008}; !slices.Equal(actual, expected) {
		t.Errorf("scaled sizes, quota and rate = %v, expected %v", actual, expected)
	}
	if sampleScenario.Files[1].SizeBytes != 100 || sampleScenario.Nodes[2].DiskBytes != 7000 {
		t.Errorf("Scale modified its receiver: %+v", sampleScenario)
	}
}

func TestMergeSmallFiles(t *testing.T) {
	s := &Scenario{Files: []File{{SizeBytes: 6}, {SizeBytes: 50}, {SizeBytes: 1, Priority: PriorityUrgent}, {SizeBytes: 2, Station: 1}, {SizeBytes: 7}, {SizeBytes: 3}}}
	var sizes []int64
	for _, file := range s.MergeSmallFiles(10).Files {
		sizes = append(sizes, file.SizeBytes)
	}
	if expected := []int64{50, 1, 2, 13, 3}; !slices.Equal(sizes, expected) {
		t.Errorf("merged sizes = %v, expected %v", sizes, expected)
	}
}

func TestListUsableContacts(t *testing.T) {
	s := &Scenario{Nodes: make([]Node, 2), Contacts: []Contact{{EndSeconds: 100, NodeB: 1}}, Faults: []Fault{
		{10, 0, FaultPause, 20, 0}, {15, 1, FaultCrash, 5, 0}, {40, 1, FaultDiskFull, 5, 0}, {50, 0, FaultCrash, 0, 0}, {80, 1, FaultDestroy, 0, 0},
	}}
	var times []float64
	for _, contact := range s.ListUsableContacts() {
		times = append(times, contact.StartSeconds, contact.EndSeconds)
	}
	if expected := []float64{0, 10, 30, 50, 50, 80}; !slices.Equal(times, expected) {
		t.Errorf("usable intervals = %v, expected %v", times, expected)
	}
}
