package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// MaxPatchBytes limits the argument of [Config.ApplyPatch].
const MaxPatchBytes = 64 << 10

// ApplyPatch returns c with each top-level key that patch sets replaced. patch has the format of
// courier.toml, so its [[watch]] tables replace all of c's. name appears in errors.
func (c *Config) ApplyPatch(name string, patch []byte) (Config, error) {
	if len(patch) > MaxPatchBytes {
		return Config{}, fmt.Errorf("%s exceeds %d bytes", name, MaxPatchBytes)
	}
	document, err := convertToUTF8(name, patch)
	if err != nil {
		return Config{}, err
	}
	patchSettings, err := decodeDocument(name, document)
	if err != nil {
		return Config{}, err
	}
	var keys map[string]any
	if err := toml.Unmarshal(document, &keys); err != nil {
		return Config{}, locateError(name, document, err)
	}
	if len(keys) == 0 {
		return Config{}, fmt.Errorf("%s sets no key", name)
	}
	patched := *c
	for field, value := range reflect.ValueOf(&patched).Elem().Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); keys[key] != nil {
			value.Set(reflect.ValueOf(patchSettings).FieldByIndex(field.Index))
		}
	}
	if err := patched.Validate(); err != nil {
		return Config{}, locateError(name, document, err)
	}
	return patched, nil
}

// HasSameNetwork reports whether c and other agree in the settings on which contacts depend.
func (c *Config) HasSameNetwork(other Config) bool {
	return c.Listen == other.Listen && slices.Equal(c.Peers, other.Peers) && c.Discovery == other.Discovery && c.ContactTimeout == other.ContactTimeout
}
