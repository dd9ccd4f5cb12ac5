package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"courier/internal/identity"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestRawBytesAlternateWithTLSRecords(t *testing.T) {
	t.Parallel()
	_, station, relay := enrollPair(t)
	conns := make(chan *Conn, 2)
	var nodes []*testNode
	for _, self := range []*identity.Identity{station, relay} {
		node := listenNode(t, self, Options{})
		node.options.Handle = func(ctx context.Context, conn *Conn) {
			conn.reportStart()
			conns <- conn
			<-ctx.Done()
		}
		go node.Run(t.Context())
		nodes = append(nodes, node)
	}
	expectConnect(t, nodes[0], nodes[1], nil)
	sender, receiver := receiveValue(t, conns), receiveValue(t, conns)

	random := rand.NewChaCha8([32]byte{})
	for _, partBytes := range []int{1, recordHeaderBytes, 600, 16 << 10, 16<<10 + 1} {
		// Both parts are in the socket before the first read, so reading ahead would consume the raw one.
		expected, actual := make([]byte, 2*partBytes), make([]byte, 2*partBytes)
		_, _ = random.Read(expected)
		_, writeErr := sender.Write(expected[:partBytes])
		_, rawWriteErr := sender.WriteRaw(expected[partBytes:])
		_, readErr := io.ReadFull(receiver, actual[:partBytes])
		_, rawReadErr := io.ReadFull(readerFunc(receiver.ReadRaw), actual[partBytes:])
		if err := errors.Join(writeErr, rawWriteErr, readErr, rawReadErr); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("parts of %d bytes did not arrive intact: %v", partBytes, err)
		}
	}
}
