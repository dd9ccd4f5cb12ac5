package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

// endlessSource lists files until the page stops it.
type endlessSource struct{ Source }

func (endlessSource) GetStatus(context.Context) (api.Status, error) {
	return api.Status{Role: "base"}, nil
}

func (endlessSource) ListFiles(_ context.Context, _ api.FileQuery, visit func(api.File) error) (err error) {
	for index := 0; err == nil; index++ {
		err = visit(api.File{Path: api.Path(fmt.Sprintf("file-%d.dat", index))})
	}
	return err
}

func TestSearchPageParameters(t *testing.T) {
	for parameters, expected := range map[string]string{
		"q=a%26b&page=2":   `(?s)<ul>\s*<li>\s*<div>\s*<p class="path">file-50.dat.*file-99.dat.*href="files\?page=3&amp;q=a%26b"`,
		"q=%22%3E%3Cb%3E":  `value="&#34;&gt;&lt;b&gt;"`,
		"day=5.1.2027":     `is not a date such as`,
		"state=gone":       `is not one of`,
		"q=a&page=0":       `is not a number from 1`,
		"q=a&page=9999999": `is not a number from 1`,
	} {
		response := httptest.NewRecorder()
		NewHandler(endlessSource{}, nil, "").ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/files?"+parameters, nil))
		if !regexp.MustCompile(expected).Match(response.Body.Bytes()) {
			t.Errorf("the page for %s does not match %s: %.300s", parameters, expected, response.Body)
		}
	}
}

// fixedSource lists files, and applies only the period of a query.
type fixedSource struct {
	endlessSource
	files []api.File
}

func (s fixedSource) ListFiles(_ context.Context, query api.FileQuery, visit func(api.File) error) (err error) {
	for _, file := range s.files {
		if instant := cmp.Or(file.AcceptedAt, file.ModifiedAt); query.Since.IsZero() || !instant.Before(query.Since) && instant.Before(query.Until) {
			err = cmp.Or(err, visit(file))
		}
	}
	return err
}

func TestPageOfADayListsEachFileThatCountsOnItOnce(t *testing.T) {
	midnight := time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)
	noon := midnight.Add(-12 * time.Hour)
	source := fixedSource{files: []api.File{
		{Path: "delivered.dat", State: fleet.FileDelivered, AcceptedAt: noon, ModifiedAt: noon},
		{Path: "growing.dat", State: fleet.FileChanging, ModifiedAt: noon},
		{Path: "closed.dat", State: fleet.FileAccepted, AcceptedAt: midnight.Add(time.Minute), ModifiedAt: midnight},
		{Path: "later.dat", State: fleet.FileAccepted, AcceptedAt: midnight.Add(9 * time.Hour), ModifiedAt: midnight.Add(9 * time.Hour)},
	}}
	response := httptest.NewRecorder()
	NewHandler(source, nil, "").ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/files?day=2027-01-05", nil))
	paths := regexp.MustCompile(`\w+\.dat`).FindAllString(response.Body.String(), -1)
	if expected := []string{"growing.dat", "closed.dat", "delivered.dat"}; !slices.Equal(paths, expected) {
		t.Errorf("the page lists %q, expected %q", paths, expected)
	}
}
