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
		Pattern: api.Path(strings.TrimSpace(p.Parameters.Get("q"))), Station: p.Parameters.Get("station"), State: fleet.FileState(p.Parameters.Get("state")),
		ReasonCode: api.Reason(p.Parameters.Get("reason")), IsStalled: p.Parameters.Has("stalled"),
	}
	if p.Query.Pattern != "" {
		p.Query.PatternMode = api.PatternSearch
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

func (p *searchPage) loadFiles(ctx context.Context, source Source) error {
	query, skipCount := p.Query, (p.Number-1)*filesPerPage
	query.IsNewestFirst = true
	err := listFilesOfDay(ctx, source, query, func(file api.File) error {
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

// listFilesOfDay visits the files that the list by day counts on the day that starts at query.Since, or
// without a day all that match query.
func listFilesOfDay(ctx context.Context, source Source, query api.FileQuery, visit func(api.File) error) error {
	if query.Since.IsZero() {
		return source.ListFiles(ctx, query, visit)
	}
	date, undelivered := api.FormatDate(query.Since), query
	undelivered.Since, undelivered.Until, undelivered.OmitsHistory = time.Time{}, time.Time{}, true
	err := source.ListFiles(ctx, undelivered, func(file api.File) error {
		if api.FormatDate(file.AcceptedAt) == date || !slices.Contains(file.ListDates(), date) {
			return nil
		}
		return visit(file)
	})
	if err != nil {
		return err
	}
	return source.ListFiles(ctx, query, func(file api.File) error {
		if file.AcceptedAt.IsZero() {
			return nil
		}
		return visit(file)
	})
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
func (*searchPage) ListStates() []fleet.FileState {
	return slices.DeleteFunc(slices.Clone(api.ListedStates), func(state fleet.FileState) bool { return state == fleet.FilePartial })
}
