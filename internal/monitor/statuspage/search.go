package statuspage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	filesPerPage = 50
	daysPerPage  = 31
	// maxPageNumber bounds the files that one request skips.
	maxPageNumber = 2000
)

// errPageFull ends a listing once the page has its rows.
var errPageFull = errors.New("the page is full")

// searchPage is the data of files.html. It lists files if any is selected by more than its station,
// and otherwise days.
type searchPage struct {
	api.Status
	Parameters url.Values
	Query      api.FileQuery
	Number     int
	HasNext    bool
	ListsFiles bool
	Files      []api.File
	Days       []api.Day
	// Err is why the list is missing or incomplete, if it is.
	Err error
}

func (h *handler) renderSearch(request *http.Request, output io.Writer, status api.Status) error {
	page := &searchPage{Status: status, Parameters: request.URL.Query()}
	page.Err = page.parseParameters()
	if page.Err == nil && page.ListsFiles {
		page.Err = page.loadFiles(request.Context(), h.source)
	} else if page.Err == nil {
		page.Err = page.loadDays(request.Context(), h.source)
	}
	return h.templates.ExecuteTemplate(output, "files.html", page)
}

func (p *searchPage) parseParameters() (err error) {
	p.Query = api.FileQuery{
		Pattern: convertToPattern(p.Parameters.Get("q")), Station: p.Parameters.Get("station"), State: fleet.FileState(p.Parameters.Get("state")),
		ReasonCode: api.Reason(p.Parameters.Get("reason")), IsStalled: p.Parameters.Has("stalled"),
	}
	if state := p.Query.State; state != "" && !slices.Contains(api.ListedStates, state) {
		return fmt.Errorf("state %q is not one of %v", state, api.ListedStates)
	}
	if day := p.Parameters.Get("day"); day != "" {
		if p.Query.Since, err = time.Parse(time.DateOnly, day); err != nil {
			return fmt.Errorf("day %q is not a date such as 2027-01-05", day)
		}
		p.Query.Until = p.Query.Since.AddDate(0, 0, 1)
	}
	number := cmp.Or(p.Parameters.Get("page"), "1")
	if p.Number, err = strconv.Atoi(number); err != nil || p.Number < 1 || p.Number > maxPageNumber {
		return fmt.Errorf("page %q is not a number from 1 to %d; narrow the search", number, maxPageNumber)
	}
	p.ListsFiles = p.Query != api.FileQuery{Station: p.Query.Station}
	return nil
}

// convertToPattern returns a file ID, or a glob with * or ?, unchanged. Other text becomes a glob that
// finds it anywhere in a path.
func convertToPattern(text string) api.Path {
	text = strings.TrimSpace(text)
	if _, err := manifest.ParseFileID(text); err == nil || text == "" || strings.ContainsAny(text, "*?") {
		return api.Path(text)
	}
	text = strings.Trim(strings.TrimPrefix(text, "./"), "/")
	glob := "*" + strings.NewReplacer(`\`, `\\`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`).Replace(text) + "*"
	if strings.Contains(text, "/") {
		glob = "**/" + glob
	}
	return api.Path(glob)
}

func (p *searchPage) loadFiles(ctx context.Context, source Source) error {
	query, skipCount := p.Query, (p.Number-1)*filesPerPage
	query.IsNewestFirst = true
	err := source.ListFiles(ctx, query, func(file api.File) error {
		switch {
		case skipCount > 0:
			skipCount--
		case len(p.Files) == filesPerPage:
			return errPageFull
		default:
			p.Files = append(p.Files, file)
		}
		return nil
	})
	p.HasNext = errors.Is(err, errPageFull)
	if p.HasNext {
		return nil
	}
	return err
}

func (p *searchPage) loadDays(ctx context.Context, source Source) error {
	days, err := source.ListDays(ctx, p.Query)
	slices.Reverse(days)
	days = days[min((p.Number-1)*daysPerPage, len(days)):]
	p.Days, p.HasNext = days[:min(daysPerPage, len(days))], len(days) > daysPerPage
	return err
}

// FormatPageURL returns the relative URL of the page that is offset pages after this one.
func (p *searchPage) FormatPageURL(offset int) string {
	parameters := maps.Clone(p.Parameters)
	parameters.Set("page", strconv.Itoa(p.Number+offset))
	return "files?" + parameters.Encode()
}

// ListStates returns the choices of the state filter.
func (*searchPage) ListStates() []fleet.FileState { return api.ListedStates }
