package manifest

import "testing"

func TestBlockSizeCarriesTheMemberCount(t *testing.T) {
	bundleID := FileID{Station: 1, Sequence: FirstBundleSequence}
	for name, test := range map[string]struct {
		header        Header
		expectedCount int
	}{
		"one member":                {Header{ID: bundleID, BlockBytes: ComputeBundleBlockBytes(1)}, 1},
		"full bundle":               {Header{ID: bundleID, BlockBytes: ComputeBundleBlockBytes(MaxMemberCount)}, MaxMemberCount},
		"file with that block size": {Header{ID: FileID{Station: 1}, BlockBytes: ComputeBundleBlockBytes(7)}, 1},
		"block size below range":    {Header{ID: bundleID, BlockBytes: MinBlockBytes}, 1},
		"block size above range":    {Header{ID: bundleID, BlockBytes: MaxBlockBytes}, 1},
	} {
		if count := test.header.CountFiles(); count != test.expectedCount {
			t.Errorf("%s: CountFiles() = %d, expected %d", name, count, test.expectedCount)
		}
	}
}
