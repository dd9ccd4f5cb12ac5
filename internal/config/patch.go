package config

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
)

// MaxPatchBytes limits the content of a [Patch].
const MaxPatchBytes = 64 << 10

// Patch is a change of settings. It has the format of courier.toml, and the additional key "unwatch".
type Patch struct {
	values patchValues
	// keyLines has each key that the patch sets, in lower case.
	keyLines map[string]int
	document []byte
}

type patchValues struct {
	Config
	// Unwatch lists the directories whose watches end.
	Unwatch []string `toml:"unwatch"`
}

// ParsePatch decodes content without validating the values. name appears in errors.
func ParsePatch(name string, content []byte) (*Patch, error) {
	if len(content) > MaxPatchBytes {
		return nil, fmt.Errorf("%s exceeds %d bytes", name, MaxPatchBytes)
	}
	document, err := convertToUTF8(name, content)
	if err != nil {
		return nil, err
	}
	patch := &Patch{document: document}
	if err := decodeDocument(name, document, &patch.values); err != nil {
		return nil, err
	}
	patch.keyLines = indexKeyLines(document)
	if len(patch.keyLines) == 0 {
		return nil, fmt.Errorf("%s sets no key", name)
	}
	return patch, nil
}

// GetDocument returns the patch's content in UTF-8.
func (p *Patch) GetDocument() []byte { return p.document }

// EditsWatches reports whether the patch adds, changes or ends individual watches.
func (p *Patch) EditsWatches() bool { return len(p.values.Watches) > 0 || len(p.values.Unwatch) > 0 }

// CheckUnwatch returns a [*KeyError] if the patch ends a watch that current does not have.
func (p *Patch) CheckUnwatch(current Config) error {
	for _, directory := range p.values.Unwatch {
		if !slices.ContainsFunc(current.Watches, matchDirectory(directory)) {
			return newKeyError("unwatch", "directory %q is not watched", directory)
		}
	}
	return nil
}

func matchDirectory(directory string) func(Watch) bool {
	return func(watch Watch) bool { return filepath.Clean(watch.Directory) == filepath.Clean(directory) }
}

// mergeWatches returns the watches of current that the patch neither ends nor replaces, followed by its
// own. Among several watches of one directory, a table replaces only the one with its prefix.
func (p *Patch) mergeWatches(current []Watch) []Watch {
	if p.keyLines["watch"] > 0 && len(p.values.Watches) == 0 {
		return nil
	}
	kept := slices.Clone(current)
	for _, directory := range p.values.Unwatch {
		kept = slices.DeleteFunc(kept, matchDirectory(directory))
	}
	for _, watch := range p.values.Watches {
		hasDirectory := matchDirectory(watch.Directory)
		matchCount := len(current) - len(slices.DeleteFunc(slices.Clone(current), hasDirectory))
		kept = slices.DeleteFunc(kept, func(other Watch) bool {
			return hasDirectory(other) && (matchCount == 1 || other.GetPrefix() == watch.GetPrefix())
		})
	}
	return append(kept, p.values.Watches...)
}

// ApplyPatch returns c with each top-level key that the [Patch] in content sets replaced. A [[watch]] table
// replaces only the watch of its directory, and "watch = []" ends all watches. The [[link]] tables replace all links.
// name appears in errors.
func (c *Config) ApplyPatch(name string, content []byte) (Config, error) {
	patch, err := ParsePatch(name, content)
	if err != nil {
		return Config{}, err
	}
	patched := *c
	for field, value := range reflect.ValueOf(&patched).Elem().Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); patch.keyLines[key] > 0 || patch.keyLines[key+"[0]"] > 0 {
			value.Set(reflect.ValueOf(patch.values.Config).FieldByIndex(field.Index))
		}
	}
	patched.Watches = patch.mergeWatches(c.Watches)
	// The patch's watches are validated alone first, so that the index in an error refers to its document.
	if err := validateWatches(patch.values.Watches); err != nil {
		return Config{}, locateError(name, patch.document, err)
	}
	if err := patched.Validate(); err != nil {
		return Config{}, locateError(name, patch.document, err)
	}
	return patched, nil
}

// HasSameNetwork reports whether c and other agree in the settings on which contacts depend.
func (c *Config) HasSameNetwork(other Config) bool {
	return c.Listen == other.Listen && slices.Equal(c.Peers, other.Peers) && slices.Equal(c.ListLinkOptions(), other.ListLinkOptions()) &&
		c.Discovery == other.Discovery &&
		c.ContactTimeout == other.ContactTimeout && slices.Equal(c.ContactHook, other.ContactHook)
}
