package catalogue

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// These are the reasons of [StateUnavailable] entries whose ID has only a station, and whose Path has encoded sets of IDs.
// They are part of the wire format.
const (
	// reasonResent has some files, and then the delivered resends of their versions.
	reasonResent = "resent"
	// reasonUnavailableSet has the requested files that the station cannot send again. Their own entries may not fit.
	reasonUnavailableSet = "unavailable files"
)

// maxResentPerEntry limits the files of which the base stays in doubt if it has forgotten one resend.
const maxResentPerEntry = 100

// EncodeResends returns the entries that report a delivered resend for each key of resendIDs. All are of one station.
func EncodeResends(resendIDs map[manifest.FileID]manifest.FileID) (entries []Entry) {
	for ids := range slices.Chunk(slices.SortedFunc(maps.Keys(resendIDs), manifest.FileID.Compare), maxResentPerEntry) {
		var resends []manifest.FileID
		for _, id := range ids {
			resends = append(resends, resendIDs[id])
		}
		entries = append(entries, encodeSets(reasonResent, ids, resends))
	}
	return entries
}

// DecodeResends reverses [EncodeResends]. It returns empty sets for any other entry.
func (e *Entry) DecodeResends() (files, resends custody.IDSet) {
	if !e.decodeSets(reasonResent, &files, &resends) {
		return custody.IDSet{}, custody.IDSet{}
	}
	return files, resends
}

// SummarizeUnavailable returns at most one entry, which has the IDs of the failures among the [StateUnavailable] entries.
func SummarizeUnavailable(entries []Entry) []Entry {
	var ids []manifest.FileID
	for _, entry := range entries {
		if entry.Reason != ReasonResendArchived {
			ids = append(ids, entry.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return []Entry{encodeSets(reasonUnavailableSet, ids)}
}

// DecodeUnavailable reverses [SummarizeUnavailable]. It returns the empty set for any other entry.
func (e *Entry) DecodeUnavailable() (files custody.IDSet) {
	if !e.decodeSets(reasonUnavailableSet, &files) {
		return custody.IDSet{}
	}
	return files
}

func encodeSets(reason string, sets ...[]manifest.FileID) Entry {
	var encoded []byte
	for _, ids := range sets {
		encoded = custody.AppendIDSet(encoded, custody.NewIDSet(ids...))
	}
	return Entry{ID: manifest.FileID{Station: sets[0][0].Station}, State: StateUnavailable, Reason: reason, Path: string(encoded)}
}

// decodeSets ignores the IDs of other stations.
func (e *Entry) decodeSets(reason string, sets ...*custody.IDSet) (isValid bool) {
	if e.State != StateUnavailable || e.Reason != reason {
		return false
	}
	d := wire.NewDecoder([]byte(e.Path))
	for _, set := range sets {
		*set = custody.ReadIDSet(d).SelectStation(e.ID.Station).SelectFiles()
	}
	return d.Finish() == nil
}
