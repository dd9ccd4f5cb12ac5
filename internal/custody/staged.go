package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// StagedFiles lists the files in the base's staging directory that neither its [Holdings] nor a [Catalogue]
// names, and those that only the catalogue of a lost store names. It is how a station that has lost them learns that they exist.
// It also has the markers that wait for their members.
type StagedFiles struct {
	baseRequest
	Station fleet.NodeID
	Files   IDSet
}

// Kind implements [Body].
func (*StagedFiles) Kind() Kind { return KindStagedFiles }

// Subject implements [Hint].
func (s *StagedFiles) Subject() Chunk { return Chunk{Station: s.Station} }

func (s *StagedFiles) appendTo(b []byte) []byte {
	return appendLeadingIDs(wire.AppendUint32(b, s.Station), s.Files)
}

func readStagedFiles(d *wire.Decoder) Body {
	return &StagedFiles{Station: readNodeID(d), Files: ReadIDSet(d)}
}

// PublishStagedFiles gives each station its part of files, and the files of its lost stores, unless that is unchanged.
func (l *Ledger) PublishStagedFiles(files IDSet) {
	stations := files.ListStations()
	for id, profile := range l.Profiles() {
		if profile.Role == fleet.RoleStation && !slices.Contains(stations, id) {
			stations = append(stations, id)
		}
	}
	for _, station := range stations {
		l.publishStationFiles(station, files.SelectStation(station))
	}
}

// GetStagedFiles returns the base's [StagedFiles] of station.
func (l *Ledger) GetStagedFiles(station fleet.NodeID) IDSet {
	return findBaseRequest[StagedFiles](l, station).Files
}

// AddStagedFile lists a marker that waits for its members, so that no node takes that for a fault.
func (l *Ledger) AddStagedFile(id manifest.FileID) {
	if files := l.GetStagedFiles(id.Station); !files.Contains(id) {
		l.publishStationFiles(id.Station, files.Union(NewIDSet(id)))
	}
}

func (l *Ledger) publishStationFiles(station fleet.NodeID, files IDSet) {
	if files = files.Union(l.listLostStoreFiles(station)); !files.Equal(findBaseRequest[StagedFiles](l, station).Files) {
		l.Publish(&StagedFiles{Station: station, Files: files})
	}
}
