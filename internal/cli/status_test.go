package cli

import (
	"strings"
	"testing"

	"courier/internal/api"
)

func TestWarningsWithOneRemedyAppearAsOne(t *testing.T) {
	var status api.Status
	status.AddWarning("quota_low", "only 1 GB is free")
	status.AddWarning("spool_repaired", "repaired 2 pages")
	status.AddWarning("cloned_identity", "two machines")
	status.AddFault("store_error", "disk\nerror")
	status.AddWarning("path_conflict", "1 file")
	var output strings.Builder
	const expected = `
FAULT:      check this node's disk
            - disk\nerror [store_error]
            - repaired 2 pages [spool_repaired]
WARNING:    only 1 GB is free [quota_low]
WARNING:    two machines [cloned_identity]
WARNING:    1 file [path_conflict]
`
	if err := printStatus(&output, status); err != nil || !strings.HasSuffix(output.String(), expected) {
		t.Errorf("printStatus() = %v, and printed\n%s\nexpected it to end with%s", err, &output, expected)
	}
}
