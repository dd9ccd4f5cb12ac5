package config

import (
	"slices"
	"strings"
	"testing"
)

func TestPatchKeysMayHaveAnyLetterCase(t *testing.T) {
	settings := Default()
	patched, err := settings.ApplyPatch("patch", []byte("Quota = '7GB'\n[[Watch]]\nDirectory = '/camera'"))
	if err != nil || patched.Quota != 7e9 || len(patched.Watches) != 1 {
		t.Errorf("ApplyPatch = quota %s, watches %+v, error %v; expected 7GB and one watch", patched.Quota, patched.Watches, err)
	}
}

func TestPatchEndsOnlyTheWatchesThatItNames(t *testing.T) {
	for patch, expected := range map[string][]string{
		"quota = '1GB'":                                         {"/sds urgent", "/gps bulk"},
		"[[watch]]\ndirectory = '/camera'":                      {"/sds urgent", "/gps bulk", "/camera "},
		"[[watch]]\ndirectory = '/sds/'\npriority = 'normal'":   {"/gps bulk", "/sds/ normal"},
		"unwatch = ['/sds/']":                                   {"/gps bulk"},
		"unwatch = ['/sds']\n[[watch]]\ndirectory = '/mnt/sds'": {"/gps bulk", "/mnt/sds "},
		"watch = []": nil,
	} {
		settings := Default()
		settings.Watches = []Watch{{Directory: "/sds", Priority: "urgent"}, {Directory: "/gps", Priority: "bulk"}}
		for range 2 { // A node applies a patch again if it crashes while it saves the result.
			var err error
			settings, err = settings.ApplyPatch("patch", []byte(patch))
			var watches []string
			for _, watch := range settings.Watches {
				watches = append(watches, watch.Directory+" "+watch.Priority)
			}
			if err != nil || !slices.Equal(watches, expected) {
				t.Errorf("ApplyPatch(%q) has the watches %q (error %v), expected %q", patch, watches, err, expected)
			}
		}
	}
}

func FuzzApplyPatch(f *testing.F) {
	f.Add([]byte("Quota = '1GB'\nunwatch = ['a']\n[[watch]]\ndirectory = 'b'"))
	f.Fuzz(func(t *testing.T, patch []byte) {
		settings := Default()
		if _, err := settings.ApplyPatch("patch", patch); err != nil && !strings.HasPrefix(err.Error(), "patch") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}
