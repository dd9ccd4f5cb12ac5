package display

import "testing"

func TestNewAxis(t *testing.T) {
	for maxValue, expected := range map[float64]string{0: "0 1 B", 4: "0 1 2 3 4 B", 2.5e9: "0 1000 2000 3000 MB", 4.1e9: "0 2 4 6 GB", 2e16: "0 5000 10000 15000 20000 TB"} {
		axis, labels := NewAxis(ByteUnits, maxValue, 4), ""
		for _, label := range axis.IterateTicks {
			labels += label + " "
		}
		if labels += axis.Unit.Name; labels != expected || axis.GetLimit() < maxValue {
			t.Errorf("axis for %g = %q up to %g, expected %q", maxValue, labels, axis.GetLimit(), expected)
		}
	}
}
