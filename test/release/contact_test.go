package release

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"courier/internal/cli/clitest"
)

func getRecordingPath(sender, receiver *clitest.Node) string {
	return fmt.Sprintf("testdata/0.4.0/%s-to-%s.jsonl", sender.Name, receiver.Name)
}

// replayContact sends the recorded frames of sender, which is not running, to receiver. It requires
// the requests that the release made, and returns once every offer is confirmed.
func replayContact(t *testing.T, sender, receiver *clitest.Node) {
	recording, err := os.ReadFile(getRecordingPath(sender, receiver))
	requireSuccess(t, err)
	conn := dialNode(t, sender, receiver)
	var unconfirmedCount uint64
	readUntil := func(frameType byte) frame {
		for {
			next, err := readFrame(conn)
			requireSuccess(t, err)
			if next.Type > frameRawBlock {
				t.Fatalf("%s sent a frame of type %d, which ends a contact with the release", receiver.Name, next.Type)
			}
			if next.Type == frameConfirm {
				count, _ := binary.Uvarint(next.Body)
				unconfirmedCount -= count
			}
			if next.Type == frameType {
				return next
			}
		}
	}
	for _, recorded := range clitest.DecodeLines[frame](t, string(recording)) {
		switch {
		case recorded.Type == frameIdle: // its counts depend on what receiver sends
		case recorded.IsFromSender:
			requireSuccess(t, writeFrame(conn, recorded))
			if recorded.Type == frameOffer {
				unconfirmedCount++
			}
		case recorded.Type == frameRequest:
			if request := readUntil(frameRequest); !bytes.Equal(request.Body, recorded.Body) {
				t.Fatalf("%s requested the ranges %x, expected %x", receiver.Name, request.Body, recorded.Body)
			}
		}
	}
	for unconfirmedCount > 0 {
		readUntil(frameConfirm)
	}
	requireSuccess(t, receiver.Client.Disconnect(t.Context(), sender.Name))
}

func TestBaseResumesACutPieceFromAReleasedRelay(t *testing.T) {
	t.Parallel()
	f := extractFleet(t)
	f.startBase()
	replayContact(t, f.truck, f.base)
	clitest.WaitUntil(t, "the cut file is delivered", func() bool { return len(f.base.ListFiles("--state", "delivered", cutFile.path)) == 1 })
	f.checkDelivered(cutFile)
}

func TestRelayCarriesFilesFromAReleasedStation(t *testing.T) {
	t.Parallel()
	f := extractFleet(t)
	replayContact(t, f.station, f.truck.Start())
	f.startBase()
	f.truck.Visit(f.base)
	f.checkDelivered(queuedFile, emptyFile, carriedVersion)
}
