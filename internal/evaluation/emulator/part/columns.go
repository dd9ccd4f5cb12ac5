package part

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

// The kinds of row.
const (
	kindOffered = iota
	kindAccepted
	kindDelivered
	kindOther
)

var errInvalidColumns = errors.New("the columns of a frame do not match each other or the scenario")

// columns holds events by field, which compresses far better than by row. Most events say that a file of the
// scenario was offered, was accepted as it was offered, or was delivered. Those have no node, path or size.
type columns struct {
	Kinds []int `json:"kinds"`
	// MillisecondDeltas and FileDeltas are the differences from the previous element, or from 0.
	MillisecondDeltas []int64       `json:"ms"`
	FileDeltas        []int         `json:"files,omitempty"`   // of all rows except kindOther
	Digests           []uint32      `json:"digests,omitempty"` // of kindOffered and kindDelivered
	IDs               []string      `json:"ids,omitempty"`     // of kindAccepted
	Members           []string      `json:"members,omitempty"` // of kindDelivered, in a base group
	Others            []audit.Event `json:"others,omitempty"`

	lastMilliseconds int64
	lastFileIndex    int
}

func computeDigest(file *audit.File) uint32 {
	sum := sha256.Sum256(fmt.Append(nil, file.SizeBytes, " ", file.SHA256, " ", file.ModTimeNanos))
	return binary.BigEndian.Uint32(sum[:])
}

func formatDigest(digest uint32) string { return fmt.Sprintf("%08x", digest) }

// abbreviateFile returns file as a part stores it: in place of its hash and its mtime, it has 32 bits of a hash
// of both. A wrong delivery therefore goes unnoticed with a probability of 2^-32.
func abbreviateFile(file *audit.File) *audit.File {
	return &audit.File{Path: file.Path, SizeBytes: file.SizeBytes, SHA256: formatDigest(computeDigest(file))}
}

type encoder struct {
	scenario    *scenario.Scenario
	fileIndexes map[string]int
	offered     map[int]*audit.File // by file index, until the acceptance
	hasGroup    bool
}

func newEncoder(s *scenario.Scenario, fileIndexes map[string]int) *encoder {
	return &encoder{s, fileIndexes, map[int]*audit.File{}, s.CountNodes(scenario.RoleBase) > 1}
}

// findFile returns the index of file, if it has the path and the size of one in the scenario.
func (e *encoder) findFile(file *audit.File) (index int, isFound bool) {
	if file == nil {
		return 0, false
	}
	index, isFound = e.fileIndexes[file.Path]
	return index, isFound && e.scenario.Files[index].SizeBytes == file.SizeBytes
}

func (e *encoder) addEvent(c *columns, event audit.Event) {
	milliseconds := int64(math.Round(event.TimeSeconds * 1000))
	c.MillisecondDeltas, c.lastMilliseconds = append(c.MillisecondDeltas, milliseconds-c.lastMilliseconds), milliseconds
	addFileRow := func(kind, index int) {
		c.Kinds, c.FileDeltas, c.lastFileIndex = append(c.Kinds, kind), append(c.FileDeltas, index-c.lastFileIndex), index
	}
	if index, isFound := e.findFile(event.Offered); isFound {
		addFileRow(kindOffered, index)
		c.Digests, e.offered[index] = append(c.Digests, computeDigest(event.Offered)), event.Offered
	} else if index, isFound := e.findFile(event.Accepted); isFound && e.offered[index] != nil && e.offered[index].SHA256 == event.Accepted.SHA256 {
		addFileRow(kindAccepted, index)
		c.IDs = append(c.IDs, event.Accepted.ID)
		delete(e.offered, index)
	} else if index, isFound := e.findFile(event.Delivered); isFound {
		addFileRow(kindDelivered, index)
		c.Digests = append(c.Digests, computeDigest(event.Delivered))
		if e.hasGroup {
			c.Members = append(c.Members, event.Node)
		}
	} else {
		if event.Delivered != nil {
			event.Delivered = abbreviateFile(event.Delivered)
		}
		event.TimeSeconds = 0
		c.Kinds, c.Others = append(c.Kinds, kindOther), append(c.Others, event)
	}
}

type decoder struct {
	scenario *scenario.Scenario
	baseName string
	offered  map[int]*audit.File // by file index, until the acceptance
}

func newDecoder(s *scenario.Scenario) *decoder {
	return &decoder{s, s.Nodes[s.BaseIndex()].Name, map[int]*audit.File{}}
}

// takeFirst removes and returns the first element of column. If there is none, it clears isValid.
func takeFirst[T any](column *[]T, isValid *bool) (first T) {
	if len(*column) == 0 {
		*isValid = false
		return first
	}
	first, *column = (*column)[0], (*column)[1:]
	return first
}

// appendEvents consumes c.
func (d *decoder) appendEvents(events []audit.Event, c *columns) ([]audit.Event, error) {
	events, isValid := slices.Grow(events, len(c.Kinds)), true
	for _, kind := range c.Kinds {
		var event audit.Event
		if kind == kindOther {
			event = takeFirst(&c.Others, &isValid)
		} else {
			event = d.decodeFileRow(c, kind, &isValid)
		}
		c.lastMilliseconds += takeFirst(&c.MillisecondDeltas, &isValid)
		if !isValid {
			return nil, errInvalidColumns
		}
		event.TimeSeconds = float64(c.lastMilliseconds) / 1000
		events = append(events, event)
	}
	return events, nil
}

func (d *decoder) decodeFileRow(c *columns, kind int, isValid *bool) (event audit.Event) {
	c.lastFileIndex += takeFirst(&c.FileDeltas, isValid)
	index := c.lastFileIndex
	if index < 0 || index >= len(d.scenario.Files) || (kind == kindAccepted && d.offered[index] == nil) {
		*isValid = false
		return event
	}
	event.Node = d.scenario.Nodes[d.scenario.Files[index].Station].Name
	if kind == kindAccepted {
		accepted := *d.offered[index]
		accepted.ID, event.Accepted = takeFirst(&c.IDs, isValid), &accepted
		delete(d.offered, index)
		return event
	}
	file := &audit.File{
		Path: audit.GetOutputPath(d.scenario, index), SizeBytes: d.scenario.Files[index].SizeBytes, SHA256: formatDigest(takeFirst(&c.Digests, isValid)),
	}
	if kind == kindOffered {
		event.Offered, d.offered[index] = file, file
	} else {
		event.Node, event.Delivered = d.baseName, file
		if len(c.Members) > 0 {
			event.Node = takeFirst(&c.Members, isValid)
		}
	}
	return event
}
