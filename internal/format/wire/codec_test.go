package wire

import (
	"bytes"
	"errors"
	"testing"
)

func TestMalformedInputIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		input []byte
		read  func(*Decoder)
	}{
		"truncated integer":      {[]byte{1, 2}, func(d *Decoder) { d.ReadUint32() }},
		"padded varint":          {[]byte{0x81, 0}, func(d *Decoder) { d.ReadUvarint() }},
		"value above its limit":  {[]byte{2}, func(d *Decoder) { d.ReadBool() }},
		"length beyond the end":  {[]byte{3, 'a'}, func(d *Decoder) { d.ReadBytes() }},
		"count of a billion":     {AppendUvarint(nil, 1<<30), func(d *Decoder) { ReadList(d, (*Decoder).ReadUint8) }},
		"bytes after the fields": {[]byte{1, 2}, func(d *Decoder) { d.ReadUint8() }},
	} {
		t.Run(name, func(t *testing.T) {
			d := NewDecoder(test.input)
			if test.read(d); !errors.Is(d.Finish(), ErrMalformed) {
				t.Errorf("decoding % x returned %v, expected ErrMalformed", test.input, d.Finish())
			}
		})
	}
}

// FuzzDecoder checks that every value has exactly one accepted encoding.
func FuzzDecoder(f *testing.F) {
	encode := func(fixed uint64, signed, size int64, texts []string) []byte {
		return AppendList(AppendSize(AppendVarint(AppendUint64(nil, fixed), signed), size), texts, AppendBytes)
	}
	f.Add(encode(7, -300, 1<<40, []string{"a", "", "\xff"}))
	f.Fuzz(func(t *testing.T, input []byte) {
		d := NewDecoder(input)
		output := encode(d.ReadUint64(), d.ReadVarint(), d.ReadSize(), ReadList(d, (*Decoder).ReadString))
		if (d.Finish() == nil) != bytes.Equal(output, input) {
			t.Errorf("% x decodes with error %v and encodes to % x", input, d.Finish(), output)
		}
	})
}
