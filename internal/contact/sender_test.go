package contact_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/role/roletest"
)

// A stalledCompressor never finishes the first payload that it is asked about.
type stalledCompressor struct {
	piece.Source
	stalledID  manifest.FileID
	offeredIDs []manifest.FileID
}

func (s *stalledCompressor) IsAboutToShrink(id manifest.FileID) bool {
	if s.stalledID == (manifest.FileID{}) {
		s.stalledID = id
	}
	return id == s.stalledID
}

func (s *stalledCompressor) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	s.offeredIDs = append(s.offeredIDs, id)
	return s.Source.GetManifest(id)
}

func TestOtherFilesPassOneThatIsAboutToShrink(t *testing.T) {
	for name, test := range map[string]struct {
		fileCount, minPosition, maxPosition int
	}{
		"not beyond the last first copy": {fileCount: 3, minPosition: 2, maxPosition: 2},
		"not for longer than 5 s":        {fileCount: 16, minPosition: 4, maxPosition: 13},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, station, relay, _ *roletest.Node) {
				for index := range test.fileCount {
					station.Send(fmt.Sprint(index), 2*megabyte, api.SendOptions{})
				}
				source := &stalledCompressor{Source: station.GetCore().Node.Store.(piece.Source)}
				stationConn, relayConn := net.Pipe()
				options := contact.Options{Timeout: contactTimeout}
				sender := contact.New(station.GetCore().Node, &relay.GetCore().Identity.Certificate, slowLink{stationConn, 2 * megabyte}, options)
				receiver := contact.New(relay.GetCore().Node, &station.GetCore().Identity.Certificate, slowLink{relayConn, 2 * megabyte}, options)
				sender.SetSource(source)
				var group sync.WaitGroup
				for _, side := range []*contact.Contact{sender, receiver} {
					group.Go(func() { _ = side.Run(t.Context()) }) // It always returns the reason for its end.
				}
				time.Sleep(time.Duration(test.fileCount+2) * time.Second)
				isDone := sender.GetStatus().IsDone
				stationConn.Close()
				group.Wait()
				if position := slices.Index(source.offeredIDs, source.stalledID); position < test.minPosition || position > test.maxPosition || !isDone {
					t.Errorf("the best file was offer %d and isDone = %t, expected offer %d to %d and true", position, isDone, test.minPosition, test.maxPosition)
				}
			})
		})
	}
}
