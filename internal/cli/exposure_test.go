package cli

import (
	"regexp"
	"strings"
	"testing"

	"courier/internal/api"
)

func TestExposedFilesAreNotShownAsASubsetOfTheUnprotected(t *testing.T) {
	var output strings.Builder
	err := printStatus(&output, api.Status{Backlog: api.Backlog{UnprotectedFiles: 1, ExposedFiles: 4}})
	if expected := regexp.MustCompile(`Unprotected: +1 file\nExposed: +4 files`); err != nil || !expected.MatchString(output.String()) {
		t.Errorf("printStatus = %q, %v, expected a match of %s", output.String(), err, expected)
	}
}
