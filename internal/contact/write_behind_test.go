package contact

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"courier/internal/format/piece"
)

var errStoreFull = errors.New("the store is full")

// recordingWriter fails the block "full".
type recordingWriter struct{ calls []string }

func (w *recordingWriter) WriteBlock(sealed []byte) error {
	if string(sealed) == "full" {
		return errStoreFull
	}
	w.calls = append(w.calls, string(sealed))
	return nil
}

func (w *recordingWriter) Finish(signature []byte) error {
	w.calls = append(w.calls, string(signature))
	return nil
}

func (w *recordingWriter) Abort() { w.calls = append(w.calls, "abort") }

func TestWriteBehindKeepsTheOrderAndReportsErrors(t *testing.T) {
	for name, test := range map[string]struct {
		blocks, expectedCalls []string
		isCut                 bool
		expectedErr           error
	}{
		"whole piece":    {blocks: []string{"a", "b", "c", "d"}, expectedCalls: []string{"a", "b", "c", "d", "signature"}},
		"cut piece":      {blocks: []string{"a", "b", "c", "d"}, isCut: true, expectedCalls: []string{"a", "b", "c", "d", "abort"}},
		"last block":     {blocks: []string{"a", "full"}, expectedCalls: []string{"a", "abort"}, expectedErr: errStoreFull},
		"an early block": {blocks: []string{"full", "b", "c", "d", "e", "f"}, expectedCalls: []string{"abort"}, expectedErr: errStoreFull},
	} {
		var store recordingWriter
		var reused []byte
		var err error
		writer := startWriteBehind(&store, new(inbound).retainBytes)
		for i := 0; i < len(test.blocks) && err == nil; i++ {
			reused = append(reused[:0], test.blocks[i]...)
			err = writer.WriteBlock(reused)
		}
		if test.isCut || err != nil {
			writer.Abort()
		} else {
			err = writer.Finish([]byte("signature"))
		}
		if !errors.Is(err, test.expectedErr) || !slices.Equal(store.calls, test.expectedCalls) {
			t.Errorf("%s: calls %v and error %v, expected %v and %v", name, store.calls, err, test.expectedCalls, test.expectedErr)
		}
	}
}

// hashingWriter records whether each block has come with its hash.
type hashingWriter struct{ recordingWriter }

func (w *hashingWriter) WriteHashedBlock(sealed []byte, hash [32]byte) error {
	return w.WriteBlock(fmt.Appendf(nil, "%s %t", sealed, hash == piece.HashBlock(sealed)))
}

func TestWriteBehindHashesForAStoreThatNeedsIt(t *testing.T) {
	var store hashingWriter
	writer := startWriteBehind(&store, new(inbound).retainBytes)
	err := errors.Join(writer.WriteBlock([]byte("a")), writer.WriteBlock([]byte("b")), writer.Finish([]byte("signature")))
	if expected := []string{"a true", "b true", "signature"}; err != nil || !slices.Equal(store.calls, expected) {
		t.Errorf("calls %v and error %v, expected %v", store.calls, err, expected)
	}
}
