package contact_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/knownbug"
	"courier/internal/role/roletest"
)

// recordingLink records the bytes that bypass TLS.
type recordingLink struct {
	slowLink
	raw *bytes.Buffer
}

func (l recordingLink) WriteRaw(data []byte) (int, error) {
	l.raw.Write(data)
	return l.Write(data)
}

func recordRawBytes(t *testing.T, sender, receiver *roletest.Node) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var group sync.WaitGroup
	var raw [2]bytes.Buffer
	senderConn, receiverConn := net.Pipe()
	nodes := [2]*roletest.Node{sender, receiver}
	for i, conn := range []net.Conn{senderConn, receiverConn} {
		link := recordingLink{slowLink{conn, 10 * megabyte}, &raw[i]}
		side := contact.New(nodes[i].GetCore().Node, &nodes[1-i].GetCore().Identity.Certificate, link, contact.Options{Timeout: contactTimeout})
		group.Go(func() { _ = side.Run(ctx) }) // It always returns the reason for its end.
	}
	group.Wait()
	return raw[0].Bytes()
}

func TestEavesdropperCannotFollowABlock(t *testing.T) {
	knownbug.Expect(t, "F11", "both links carried the same")
	runWithFleet(t, func(t *testing.T, station, relay, base *roletest.Node) {
		station.Send("file", 50_000, api.SendOptions{})
		first, second := recordRawBytes(t, station, relay), recordRawBytes(t, relay, base)
		if sample := first[len(first)/2:][:min(len(first)/2, 64)]; len(sample) > 0 && bytes.Contains(second, sample) {
			t.Errorf("both links carried the same %d bytes outside TLS", len(sample))
		}
	})
}
