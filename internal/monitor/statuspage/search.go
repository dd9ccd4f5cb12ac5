package statuspage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/storage/history"
)

const (
	filesPerPage = 50
	daysPerPage  = 31
	// maxPageNumber bounds the files that one request skips.
	maxPageNumber = 2000
	// searchTimeout limits the part of a long history that one request searches.
	searchTimeout = 500 * time.Millisecond
)

// errPageFull ends a listing once the page has its rows.
var errPageFull = errors.New("the page is full")

// searchPage is the data of files.html. It lists files if any is selected by more than its station,
// and otherwise days.
type searchPage struct {
	api.Status
	pager
	Query api.FileQuery
	// Older is the parameter "before" with which a search continues, if it has not reached the start of the history.
	Older      string
	ListsFiles bool
	Files      []api.File
	Days       []api.Day
	// Err is why the list is missing or incomplete, if it is.
	Err error
}

func (h *Handler) renderSearch(request *http.Request, output io.Writer, status api.Status) error {
	page := &searchPage{Status: status, pager: pager{path: "files", Parameters: request.URL.Query()}}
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
		ReasonCode: api.Reason(p.Parameters.Get("reason")), IsStalled: p.Parameters.Has("stalled"), IsMarker: p.Parameters.Has("sets"),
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
	p.ListsFiles = p.Query != api.FileQuery{Station: p.Query.Station}
	if before := cmp.Or(p.Parameters.Get("before"), "0"); p.ListsFiles {
		p.Query.Cursor = &history.Cursor{Deadline: time.Now().Add(searchTimeout)}
		if p.Query.Cursor.Position, err = strconv.ParseInt(before, 10, 64); err != nil || p.Query.Cursor.Position < 0 {
			return fmt.Errorf("before %q is not a position in the history", before)
		}
	}
	return p.parseNumber()
}

func (p *searchPage) loadFiles(ctx context.Context, source Source) error {
	query, skipCount := p.Query, (p.Number-1)*filesPerPage
	query.IsNewestFirst = true
	if p.Number > 1 { // It must get further than the page before it.
		query.Cursor.Deadline = query.Cursor.Deadline.Add(time.Duration(p.Number) * searchTimeout)
	}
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
	} else if err == nil && query.IsContinued() {
		p.Older = strconv.FormatInt(query.Cursor.Position, 10)
	}
	return err
}

// listFilesOfDay visits the files that the list by day counts on the day that starts at query.Since, or
// without a day all that match query.
func listFilesOfDay(ctx context.Context, source Source, query api.FileQuery, visit func(api.File) error) error {
	if query.Since.IsZero() {
		return source.ListFiles(ctx, query, visit)
	}
	undelivered := query
	undelivered.Since, undelivered.Until, undelivered.OmitsHistory, undelivered.CountsOn = time.Time{}, time.Time{}, true, query.Since
	err := source.ListFiles(ctx, undelivered, func(file api.File) error {
		if !file.CountsOnOtherDay(query.Since) {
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

// ListStates returns the choices of the state filter.
func (*searchPage) ListStates() []fleet.FileState {
	return slices.DeleteFunc(slices.Clone(api.ListedStates), func(state fleet.FileState) bool { return state == fleet.FilePartial })
}
