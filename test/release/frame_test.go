package release

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/identity"
	"courier/internal/transport"
)

// Frame types of docs/formats/protocol.md. These tests share no code with package contact.
const (
	frameOffer    = 5
	frameRequest  = 6
	frameBlock    = 7
	frameConfirm  = 10
	frameIdle     = 11
	frameRawBlock = 12
)

// frame is one frame of a recorded contact between a sender and a receiver of pieces.
type frame struct {
	IsFromSender bool   `json:"from_sender"`
	Type         byte   `json:"type"`
	Body         []byte `json:"body"`
	// RawBlock follows a frame of type frameRawBlock, outside TLS.
	RawBlock []byte `json:"raw_block,omitempty"`
}

// dialNode connects to peer with the key of self, and returns after the handshake.
func dialNode(t *testing.T, self, peer *clitest.Node) *transport.Conn {
	t.Helper()
	key, err := identity.Load(self.Directory)
	requireSuccess(t, err)
	conns := make(chan *transport.Conn, 1)
	dialer, err := transport.Listen(transport.Options{
		Address: "127.0.0.1:0", Identity: key, Keyring: identity.NewKeyring(key), Versions: []int{2},
		Handle: func(ctx context.Context, conn *transport.Conn) {
			_, _ = conn.Write(nil) // Connect waits for the first write.
			conns <- conn
			<-ctx.Done()
		},
	})
	requireSuccess(t, err)
	t.Cleanup(dialer.Close)
	_, err = dialer.Connect(t.Context(), peer.Address)
	requireSuccess(t, err)
	conn := <-conns
	requireSuccess(t, conn.SetDeadline(time.Now().Add(clitest.Timeout)))
	return conn
}

type rawReader struct{ conn *transport.Conn }

func (r rawReader) Read(buffer []byte) (int, error) { return r.conn.ReadRaw(buffer) }

func readFrame(conn *transport.Conn) (frame, error) {
	var length uint32
	if err := binary.Read(conn, binary.BigEndian, &length); err != nil {
		return frame{}, err
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(conn, encoded); err != nil {
		return frame{}, err
	}
	result := frame{Type: encoded[0], Body: encoded[1:]}
	if result.Type != frameRawBlock {
		return result, nil
	}
	blockBytes, _ := binary.Uvarint(result.Body)
	result.RawBlock = make([]byte, blockBytes)
	_, err := io.ReadFull(rawReader{conn}, result.RawBlock)
	return result, err
}

func writeFrame(conn *transport.Conn, f frame) error {
	length := binary.BigEndian.AppendUint32(nil, uint32(1+len(f.Body)))
	if _, err := conn.Write(slices.Concat(length, []byte{f.Type}, f.Body)); err != nil {
		return err
	}
	_, err := conn.WriteRaw(f.RawBlock)
	return err
}
