package statuspage

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"courier/internal/api"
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
		NewHandler(endlessSource{}, "").ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/files?"+parameters, nil))
		if !regexp.MustCompile(expected).Match(response.Body.Bytes()) {
			t.Errorf("the page for %s does not match %s: %.300s", parameters, expected, response.Body)
		}
	}
}
