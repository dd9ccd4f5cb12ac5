package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCompressibleFileTravelsSmallerAndArrivesUnchanged(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	var content []byte
	for random := rand.New(rand.NewPCG(1, 2)); len(content) < 5_000_000; {
		content = fmt.Appendf(content, "2027-01-08,air temperature,%.2f\n", random.NormFloat64())
	}
	source := filepath.Join(t.TempDir(), "weather.csv")
	requireSuccess(t, os.WriteFile(source, content, 0o600))
	station.Send(source)
	relay.Visit(station)
	relay.Visit(base)

	delivered, err := os.ReadFile(base.GetDeliveredPath(station.Name, "weather.csv"))
	if err != nil || !bytes.Equal(delivered, content) {
		t.Fatalf("the base has %d other bytes, error %v; expected the %d that were sent", len(delivered), err, len(content))
	}
	sizeBytes, atStation, atBase := int64(len(content)), station.GetStatus(), base.GetStatus()
	if atStation.UsedBytes > sizeBytes/5 || atStation.SavedBytes != sizeBytes-atStation.UsedBytes {
		t.Errorf("the station uses %d bytes and saved %d, expected under a fifth of %d and the rest", atStation.UsedBytes, atStation.SavedBytes, sizeBytes)
	}
	if atBase.DeliveredBytes != sizeBytes || atBase.SavedBytes != atStation.SavedBytes || !strings.Contains(base.MustRun("status"), "Saved") {
		t.Errorf("the base delivered %d bytes and saved %d, expected %d and %d", atBase.DeliveredBytes, atBase.SavedBytes, sizeBytes, atStation.SavedBytes)
	}
	base.MustRun("verify")
}
