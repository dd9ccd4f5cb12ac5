package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"courier/internal/transport/link"
)

func FuzzReadHandshakeMessage(f *testing.F) {
	f.Add([]byte{1, 2, 3, 4, 5, 6, 7, 8, 3}, 2)
	terms := link.Terms{IsOwner: true, Limits: link.Limits{MaxBytesPerDay: 1e6}, RedialDelay: time.Hour}.Encode()
	f.Add(append([]byte{1, 2, 3, 4, 5, 6, 7, 8, 3, byte(len(terms))}, terms...), 3)
	f.Fuzz(func(t *testing.T, encoded []byte, version int) {
		message, err := readHandshakeMessage(bytes.NewReader(encoded), version)
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := writeHandshakeMessage(&again, version, message); err != nil || !bytes.HasPrefix(encoded, again.Bytes()) {
			t.Errorf("%x encodes back to %x, %v", encoded, again.Bytes(), err)
		}
		if verdict := decodeVerdict(message.Code); (verdict == nil) != (message.Code == 0) {
			t.Errorf("decodeVerdict(%d) = %v", message.Code, verdict)
		}
	})
}

// replayConn reads fixed bytes.
type replayConn struct {
	net.Conn
	input *bytes.Reader
}

func (c replayConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func FuzzRecordReader(f *testing.F) {
	f.Add([]byte("body"), []byte("raw block"), uint16(100))
	f.Fuzz(func(t *testing.T, body, following []byte, bufferBytes uint16) {
		body = body[:min(len(body), math.MaxUint16)]
		record := append(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(body))), body...)
		input := bytes.NewReader(slices.Concat(record, following))
		reader, buffer := &recordReader{Conn: replayConn{input: input}}, make([]byte, 1+int(bufferBytes))
		var actual []byte
		for len(actual) < len(record) {
			count, err := io.ReadAtLeast(reader, buffer, 1)
			if err != nil {
				t.Fatal(err)
			}
			actual = append(actual, buffer[:count]...)
		}
		if !bytes.Equal(actual, record) || input.Len() != len(following) {
			t.Errorf("read %x and left %d bytes, expected %x and %d", actual, input.Len(), record, len(following))
		}
	})
}
