package discovery

import "encoding/binary"

// beaconMagic starts every beacon. Its last byte is the format version.
var beaconMagic = [4]byte{'C', 'R', 'B', 1}

// beacon announces a listener. The listener's host is the datagram's source address.
type beacon struct {
	Magic    [4]byte
	Fleet    [8]byte
	Instance uint64
	Port     uint16
}

func (b beacon) encode() []byte {
	datagram, _ := binary.Append(nil, binary.BigEndian, b) // cannot fail for a fixed-size value
	return datagram
}

// decodeBeacon ignores trailing bytes, so that a later release can add fields.
func decodeBeacon(datagram []byte) (decoded beacon, ok bool) {
	_, err := binary.Decode(datagram, binary.BigEndian, &decoded)
	return decoded, err == nil && decoded.Magic == beaconMagic && decoded.Port != 0
}
