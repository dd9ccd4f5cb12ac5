package test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/format/manifest"
)

func TestBoundarySizesArriveIntact(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	const stripeBytes = manifest.DefaultK * manifest.DefaultBlockBytes
	sizes := []int64{0, 1, manifest.DefaultBlockBytes + 1, stripeBytes - 1, stripeBytes, stripeBytes + 1}
	source := filepath.Join(t.TempDir(), "sizes")
	for _, sizeBytes := range sizes {
		clitest.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(sizeBytes)), sizeBytes)
	}
	station.Send(source)

	makeRoundTrip(relay, station, base)

	clitest.CompareTrees(t, base.GetDeliveredPath("station", "sizes"), source)
	for _, node := range []*clitest.Node{station, relay, base} {
		if status := node.GetStatus(); status.DeliveredFiles != len(sizes) || status.PendingFiles != 0 || status.PieceCount != 0 || status.UsedBytes != 0 {
			t.Errorf("status of %s = %+v, expected %d delivered files and an empty store", node.Name, status, len(sizes))
		}
	}
}

func TestLargeFileResumesAcrossCutContacts(t *testing.T) {
	if os.Getenv("COURIER_TEST_LARGE") == "" {
		t.Skip("set COURIER_TEST_LARGE=1; the test needs Linux and 20 GB of disk")
	}
	const (
		sizeBytes        = 4<<30 + 1
		contactBytes     = 1_000_000_000
		contactCount     = sizeBytes/contactBytes + 1
		maxResidentBytes = 256 << 20
	)
	station, relay, base := startChain(t, "--quota", "6GB") // The quota bounds the parity cache.
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "survey.segy"), sizeBytes)
	expected := clitest.SummarizeTree(t, source)["."]
	station.Send(source)
	requireSuccess(t, os.Remove(source))

	for _, hop := range []struct{ sender, receiver *clitest.Node }{{station, relay}, {relay, base}} {
		for range contactCount - 1 {
			runCutContact(t, hop.sender, hop.receiver, contactBytes)
		}
		hop.receiver.Visit(hop.sender)
		receivedBytes := hop.receiver.GetStatus().Totals.ReceivedPayloadBytes
		t.Logf("%s received %d payload bytes in %d contacts", hop.receiver.Name, receivedBytes, contactCount)
		if receivedBytes > sizeBytes+sizeBytes/100 {
			t.Errorf("%s received %d payload bytes, expected at most 1%% more than the file", hop.receiver.Name, receivedBytes)
		}
	}
	relay.Visit(station)
	station.Wait(api.ConditionDelivered)

	if actual := clitest.SummarizeTree(t, base.GetDeliveredPath("station", "survey.segy"))["."]; actual != expected {
		t.Errorf("delivered file = %+v, expected %+v", actual, expected)
	}
	for _, node := range []*clitest.Node{station, relay, base} {
		residentBytes, err := node.ReadPeakResidentBytes()
		requireSuccess(t, err)
		t.Logf("peak RSS of %s: %d MiB", node.Name, residentBytes>>20)
		if residentBytes > maxResidentBytes {
			t.Errorf("peak RSS of %s = %d bytes, expected at most %d", node.Name, residentBytes, maxResidentBytes)
		}
	}
}

// runCutContact connects two nodes through a proxy that closes after byteLimit bytes from sender.
func runCutContact(t *testing.T, sender, receiver *clitest.Node, byteLimit int64) {
	t.Helper()
	forwarded := make(chan error, 1)
	connectThroughProxy(t, sender, receiver, func(toReceiver io.Writer, fromSender io.Reader) {
		_, err := io.CopyN(toReceiver, fromSender, byteLimit)
		forwarded <- err
	})
	requireSuccess(t, <-forwarded)
	clitest.WaitUntil(t, "both nodes notice the cut", func() bool {
		return len(sender.GetStatus().Contacts)+len(receiver.GetStatus().Contacts) == 0
	})
}

// connectThroughProxy starts a contact in which forward copies the sender's bytes. The link closes when it returns.
func connectThroughProxy(t *testing.T, sender, receiver *clitest.Node, forward func(toReceiver io.Writer, fromSender io.Reader)) {
	t.Helper()
	listener, err := net.Listen("tcp", clitest.NewListenAddress())
	requireSuccess(t, err)
	defer listener.Close()
	senderConn, err := net.Dial("tcp", sender.Address)
	requireSuccess(t, err)
	go func() {
		defer senderConn.Close()
		receiverConn, err := listener.Accept()
		if err != nil {
			return
		}
		defer receiverConn.Close()
		go func() {
			forward(receiverConn, senderConn)
			// A reset would also discard the bytes that have arrived and are not yet read.
			_ = receiverConn.(*net.TCPConn).CloseWrite()
		}()
		_, _ = io.Copy(senderConn, receiverConn)
	}()
	receiver.MustRun("connect", listener.Addr().String())
}
