package contact

import (
	"errors"
	"slices"
	"testing"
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
		writer := startWriteBehind(&store)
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
