package transport

import (
	"encoding/binary"
	"io"
	"net"
)

// recordHeaderBytes is the size of a TLS record header, which ends with the length of the body as
// a 16-bit integer (RFC 8446, section 5.1).
const recordHeaderBytes = 5

// recordReader is the socket as crypto/tls sees it. No Read crosses the end of a TLS record, so the
// bytes between two records stay in the socket for [Conn.ReadRaw]. A read error is permanent.
type recordReader struct {
	net.Conn
	header         [recordHeaderBytes]byte
	unreadHeader   []byte // the end of header
	remainingBytes int    // of the body
}

func (r *recordReader) Read(buffer []byte) (int, error) {
	if len(r.unreadHeader) == 0 && r.remainingBytes == 0 {
		if _, err := io.ReadFull(r.Conn, r.header[:]); err != nil {
			return 0, err
		}
		r.unreadHeader, r.remainingBytes = r.header[:], int(binary.BigEndian.Uint16(r.header[recordHeaderBytes-2:]))
	}
	if len(r.unreadHeader) > 0 {
		count := copy(buffer, r.unreadHeader)
		r.unreadHeader = r.unreadHeader[count:]
		return count, nil
	}
	count, err := r.Conn.Read(buffer[:min(len(buffer), r.remainingBytes)])
	r.remainingBytes -= count
	return count, err
}
