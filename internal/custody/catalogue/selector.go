package catalogue

import (
	"crypto/hpke"
	"time"

	"courier/internal/format/wire"
	"courier/internal/storage/history"
)

const selectorDomain = "courier selector 1\x00"

// Selector describes files by path and acceptance time, as a [history.Filter] does.
type Selector struct {
	Pattern      string
	Since, Until time.Time
	// Contents, unless empty, restricts the selection to the newest versions with one of these concatenated
	// results of [history.ContentKey.ComputeDigest].
	Contents string
}

// Seal encrypts the selector to key.
func (s Selector) Seal(key hpke.PublicKey) ([]byte, error) {
	plaintext := wire.AppendTime(wire.AppendTime(wire.AppendBytes(nil, s.Pattern), s.Since), s.Until)
	if s.Contents != "" {
		plaintext = wire.AppendBytes(plaintext, s.Contents)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(selectorDomain), plaintext)
}

// OpenSelector reverses [Selector.Seal].
func OpenSelector(sealed []byte, key hpke.PrivateKey) (Selector, error) {
	plaintext, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(selectorDomain), sealed)
	if err != nil {
		return Selector{}, err
	}
	d := wire.NewDecoder(plaintext)
	selector := Selector{Pattern: d.ReadString(), Since: d.ReadTime(), Until: d.ReadTime()}
	if d.Len() > 0 {
		selector.Contents = d.ReadString()
	}
	return selector, d.Finish()
}

// ParseFilter returns the filter that s describes.
func (s Selector) ParseFilter() (history.Filter, error) {
	pattern, err := history.ParsePattern(s.Pattern)
	return history.Filter{Pattern: pattern, Since: s.Since, Until: s.Until}, err
}

// CompileContents returns a function that reports whether an entry of a scan satisfies s.Contents.
func (s Selector) CompileContents() func(*history.Entry) bool {
	isSelected := map[string]bool{}
	for rest := s.Contents; len(rest) >= history.ContentDigestBytes; rest = rest[history.ContentDigestBytes:] {
		isSelected[rest[:history.ContentDigestBytes]] = true
	}
	return func(entry *history.Entry) bool {
		return s.Contents == "" || !entry.IsSuperseded && isSelected[entry.ContentKey().ComputeDigest()]
	}
}
