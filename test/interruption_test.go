package test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func TestHandoverThatTheSenderForgetsIsStoredOnce(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source, _ := sendRandomFile(t, station, "event")
	station.Stop()
	store, snapshot := filepath.Join(station.Directory, "store"), filepath.Join(t.TempDir(), "store")
	requireSuccess(t, os.CopyFS(snapshot, os.DirFS(store)))
	relay.Connect(station.Start())
	station.Wait(api.ConditionContactDone)
	expected := relay.GetStatus()
	relay.Kill()
	station.Kill()
	requireSuccess(t, os.RemoveAll(store))
	requireSuccess(t, os.Rename(snapshot, store))

	relay.Start().Visit(station.Start())

	if actual := relay.GetStatus(); actual.PieceCount != expected.PieceCount || actual.UsedBytes != expected.UsedBytes || actual.Totals.ReceivedPayloadBytes != 0 {
		t.Errorf("status = %+v, expected %d pieces in %d bytes and no new payload", actual, expected.PieceCount, expected.UsedBytes)
	}
	relay.Visit(base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
}

func TestDeepQueueCrossesShortContacts(t *testing.T) {
	t.Parallel()
	const fileCount, contactCount, contactBytes = 2000, 5, 1_000_000
	station, relay, base := startChain(t)
	source := filepath.Join(t.TempDir(), "queue")
	for index := range fileCount {
		clitest.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(index)), 3000)
	}
	station.Send(source)
	for _, hop := range []struct{ sender, receiver *clitest.Node }{{station, relay}, {relay, base}} {
		for range contactCount {
			runCutContact(t, hop.sender, hop.receiver, contactBytes)
		}
		// Neither a file that the base knows only from the catalogue nor a member of an incomplete bundle has arrived.
		received := slices.DeleteFunc(hop.receiver.ListFiles(), func(file api.File) bool {
			return file.PieceCount < max(file.RequiredPieces, 1) && file.State != fleet.FileDelivered
		})
		count := len(received)
		for _, file := range received {
			count += file.OtherFileCount
		}
		if count < fileCount/10 || count == fileCount {
			t.Errorf("%s has %d of %d files after the short contacts, expected at least a tenth and not all", hop.receiver.Name, count, fileCount)
		}
		hop.receiver.Visit(hop.sender)
	}
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "queue"), source)
}

// Every contact is shorter than a piece, so only resumption makes progress.
func TestFileResumesAfterCutsAtRandomBytes(t *testing.T) {
	t.Parallel()
	const pieceBytes, cutCount = 8 * manifest.DefaultBlockBytes, 10
	const sizeBytes = manifest.DefaultK * pieceBytes
	station, relay, base := startChain(t)
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "survey"), sizeBytes)
	station.Send(source)
	random := rand.New(rand.NewPCG(1, 2))
	for _, hop := range []struct{ sender, receiver *clitest.Node }{{station, relay}, {relay, base}} {
		for range cutCount {
			runCutContact(t, hop.sender, hop.receiver, pieceBytes/2+random.Int64N(pieceBytes/2))
		}
		hop.receiver.Visit(hop.sender)
		const maxBytes = sizeBytes + (cutCount+1)*manifest.DefaultBlockBytes
		if receivedBytes := hop.receiver.GetStatus().Totals.ReceivedPayloadBytes; receivedBytes > maxBytes {
			t.Errorf("%s received %d payload bytes, expected at most %d: one block per cut", hop.receiver.Name, receivedBytes, maxBytes)
		}
	}
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "survey"), source)
}

func TestRelayRestartsWhileItsPeerIsSending(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "survey"), 3_000_000)
	station.Send(source)
	forwarded := make(chan error, 1)
	connectThroughProxy(t, station, relay, func(toReceiver io.Writer, fromSender io.Reader) {
		_, err := io.CopyN(toReceiver, fromSender, 1_000_000)
		forwarded <- err
		<-t.Context().Done() // stalls the transfer
	})
	requireSuccess(t, <-forwarded)
	relay.Kill()

	relay.Start("--peer", station.Address, "--peer", base.Address)

	station.Wait(api.ConditionDelivered)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "survey"), source)
}
