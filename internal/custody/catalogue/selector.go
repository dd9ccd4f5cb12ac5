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
}

// Seal encrypts the selector to key.
func (s Selector) Seal(key hpke.PublicKey) ([]byte, error) {
	plaintext := wire.AppendTime(wire.AppendTime(wire.AppendBytes(nil, s.Pattern), s.Since), s.Until)
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(selectorDomain), plaintext)
}

// OpenSelector reverses [Selector.Seal].
func OpenSelector(sealed []byte, key hpke.PrivateKey) (Selector, error) {
	plaintext, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(selectorDomain), sealed)
	if err != nil {
		return Selector{}, err
	}
	d := wire.NewDecoder(plaintext)
	return Selector{d.ReadString(), d.ReadTime(), d.ReadTime()}, d.Finish()
}

// ParseFilter returns the filter that s describes.
func (s Selector) ParseFilter() (history.Filter, error) {
	pattern, err := history.ParsePattern(s.Pattern)
	return history.Filter{Pattern: pattern, Since: s.Since, Until: s.Until}, err
}
