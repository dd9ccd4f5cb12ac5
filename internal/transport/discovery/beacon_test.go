package discovery

import (
	"bytes"
	"testing"
)

func FuzzDecodeBeacon(f *testing.F) {
	valid := beacon{beaconMagic, [8]byte{1}, 2, 7420}.encode()
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(append(valid, "later field"...))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if decoded, ok := decodeBeacon(datagram); ok && !bytes.HasPrefix(datagram, decoded.encode()) {
			t.Errorf("%x was encoded again as %x", datagram, decoded.encode())
		}
	})
}
