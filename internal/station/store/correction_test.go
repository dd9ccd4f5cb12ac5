package store

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestCorrectionIsHiddenFromRelease040(t *testing.T) {
	for name, test := range map[string]struct {
		before, after Bundling
		expected      bool
	}{
		"present release":        {expected: true},
		"station on trial":       {before: Bundling{IsOnTrial: true}},
		"older base":             {before: Bundling{IsBaseIncapable: true}},
		"base that proves older": {after: Bundling{IsBaseIncapable: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.SetBundling(test.before)
			requireNoError(t, writeSource(f.memory, "source", []byte("content")))
			request := newRequest("source")
			request.PredatesStore = true
			id := f.acceptRequest(request).ID
			f.SetBundling(test.after)
			m, err := f.GetManifest(id)
			requireNoError(t, err)
			if secret, err := m.Open(testBaseKey); err != nil || secret.Correction != (manifest.Correction{PredatesStore: test.expected}) {
				t.Errorf("Correction = %+v (error %v), expected PredatesStore=%t", secret.Correction, err, test.expected)
			}
		})
	}
}
