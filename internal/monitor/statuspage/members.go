package statuspage

import (
	"cmp"
	"context"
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
	"courier/internal/format/display"
)

const (
	membersPerPage = 50
	gridDayCount   = 28
)

// pager is the position in a list of several pages.
type pager struct {
	path       string
	Parameters url.Values
	Number     int
	HasNext    bool
}

func (p *pager) parseNumber() (err error) {
	number := cmp.Or(p.Parameters.Get("page"), "1")
	if p.Number, err = strconv.Atoi(number); err != nil || p.Number < 1 || p.Number > maxPageNumber {
		p.Number = 1
		return fmt.Errorf("page %q is not a number from 1 to %d; narrow the search", number, maxPageNumber)
	}
	return nil
}

// FormatURL returns the relative URL of the first page with one parameter changed.
func (p *pager) FormatURL(name, value string) string {
	parameters := url.Values{}
	maps.Copy(parameters, p.Parameters)
	parameters.Del("page")
	parameters.Set(name, value)
	return p.path + "?" + parameters.Encode()
}

// FormatPageURL returns the relative URL of the page that is offset pages after this one.
func (p *pager) FormatPageURL(offset int) string {
	return p.FormatURL("page", strconv.Itoa(p.Number+offset))
}

// A memberRow is a node in a list.
type memberRow struct {
	*api.Member
	// Days has one state for each of [memberList.Dates], which is empty before the station's first data.
	Days           []api.DayState
	IncompleteDays int
	// Timeline holds SVG path data by the role of the other node.
	Timeline map[string]string
}

// GetDelivery never returns nil.
func (r *memberRow) GetDelivery() *api.Delivery { return cmp.Or(r.Delivery, &api.Delivery{}) }

// rankState is lowest for a node that needs an operator.
func (r *memberRow) rankState() int {
	// A relay without a real-time clock is normal.
	hasWarning := slices.ContainsFunc(r.WarningCodes, func(code string) bool { return code != "clock_skew" })
	return slices.Index([]bool{r.State == api.MemberOverdue, r.State == api.MemberActive && hasWarning, true}, true)
}

// memberOrders has the values of the parameter "sort". Each puts the worst first.
var memberOrders = map[string]func(a, b *memberRow) int{
	"attention": func(a, b *memberRow) int {
		return cmp.Or(b.NeededFiles-a.NeededFiles, a.rankState()-b.rankState(), b.IncompleteDays-a.IncompleteDays)
	},
	"name": func(a, b *memberRow) int { return display.CompareNames(a.Name, b.Name) },
	"backlog": func(a, b *memberRow) int {
		return cmp.Compare(b.GetDelivery().SumUndeliveredBytes(), a.GetDelivery().SumUndeliveredBytes())
	},
	"latency": func(a, b *memberRow) int {
		return cmp.Compare(b.GetDelivery().MedianLatencySeconds, a.GetDelivery().MedianLatencySeconds)
	},
	"news": func(a, b *memberRow) int { return a.ReportedAt.Compare(b.ReportedAt) },
	"seen": func(a, b *memberRow) int { return a.LastSeenAt.Compare(b.LastSeenAt) },
	"disk": func(a, b *memberRow) int {
		return cmp.Compare(float64(b.UsedBytes)/float64(max(b.QuotaBytes, 1)), float64(a.UsedBytes)/float64(max(a.QuotaBytes, 1)))
	},
}

// memberList is the data of the templates "stations" and "fleet".
type memberList struct {
	pager
	Time time.Time
	Rows []*memberRow
	// MatchCount of the TotalCount nodes pass the filter.
	MatchCount, TotalCount int
	Order                  string
	// Dates ascend, and are empty while the days are being judged. EarlierDate and LaterDate end the adjacent periods, if any.
	Dates                  []string
	EarlierDate, LaterDate string
	Err                    error
}

// newMemberList has the members of role, or all if that is empty.
func newMemberList(status *api.Status, path, role string, parameters url.Values) *memberList {
	list := &memberList{pager: pager{path: path, Parameters: parameters}, Time: status.Time, Order: cmp.Or(parameters.Get("sort"), "attention")}
	if list.Err = list.parseNumber(); memberOrders[list.Order] == nil {
		list.Err, list.Order = fmt.Errorf("sort %q is not one of %v", list.Order, slices.Sorted(maps.Keys(memberOrders))), "attention"
	}
	for index := range status.Fleet {
		if member := &status.Fleet[index]; role == "" || member.Role == role {
			list.Rows = append(list.Rows, &memberRow{Member: member})
		}
	}
	list.TotalCount = len(list.Rows)
	return list
}

// selectPage filters and sorts the rows, and keeps those of one page.
func (l *memberList) selectPage(pageSize int) {
	words, role, state := strings.Fields(strings.ToLower(l.Parameters.Get("q"))), l.Parameters.Get("role"), l.Parameters.Get("state")
	l.Rows = slices.DeleteFunc(l.Rows, func(row *memberRow) bool {
		text := strings.ToLower(strings.Join(append([]string{row.Name, row.Kind, row.Version}, row.WarningCodes...), " "))
		hasState := state == "" || state == string(row.State) || state == "incomplete" && row.IncompleteDays > 0 ||
			state == "needed" && row.NeededFiles > 0 || state == "warning" && len(row.WarningCodes) > 0
		return !hasState || role != "" && role != row.Role || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
	})
	slices.SortStableFunc(l.Rows, memberOrders[l.Order])
	l.MatchCount = len(l.Rows)
	l.Rows = l.Rows[min((l.Number-1)*pageSize, len(l.Rows)):]
	l.Rows, l.HasNext = l.Rows[:min(pageSize, len(l.Rows))], len(l.Rows) > pageSize
}

// dayGrid is a result of [Source.ReadDayGrid].
type dayGrid struct {
	api.DayGrid
	err error
}

// listStations returns a page of the stations, with their days up to the parameter "until".
func (h *Handler) listStations(ctx context.Context, status *api.Status, parameters url.Values, pageSize int) *memberList {
	list := newMemberList(status, "stations", "station", parameters)
	grid := h.days.getValue(ctx, &h.tasks, status, func(ctx context.Context) *dayGrid {
		grid, err := h.source.ReadDayGrid(ctx)
		return &dayGrid{grid, err}
	})
	if grid != nil {
		list.Err = cmp.Or(list.Err, grid.err, list.addDays(grid.DayGrid))
	}
	list.selectPage(pageSize)
	return list
}

func (l *memberList) addDays(grid api.DayGrid) error {
	newest := 0
	if until := l.Parameters.Get("until"); until != "" && len(grid.Dates) > 0 {
		if newest = slices.Index(grid.Dates, until); newest < 0 {
			return fmt.Errorf("until %q is not a date from %s to %s", until, grid.Dates[len(grid.Dates)-1], grid.Dates[0])
		}
	}
	newest = min(newest, max(len(grid.Dates)-gridDayCount, 0))
	end := min(newest+gridDayCount, len(grid.Dates))
	l.Dates = slices.Clone(grid.Dates[newest:end])
	slices.Reverse(l.Dates)
	if newest > 0 {
		l.LaterDate = grid.Dates[max(newest-gridDayCount, 0)]
	}
	for _, row := range l.Rows {
		states := grid.States[row.Name]
		if len(states) > end {
			l.EarlierDate = grid.Dates[end]
		}
		row.Days = make([]api.DayState, len(l.Dates))
		copy(row.Days, states[min(newest, len(states)):])
		slices.Reverse(row.Days)
		for _, state := range row.Days {
			if state == api.DayIncomplete {
				row.IncompleteDays++
			}
		}
	}
	return nil
}

// addTimelines draws the contacts of the rows.
func (l *memberList) addTimelines(axis timeAxis, visits []api.Visit) {
	type tick struct {
		row  *memberRow
		role string
		x    int64
	}
	rowsByName, isDrawn := map[string]*memberRow{}, map[tick]bool{}
	for _, row := range l.Rows {
		rowsByName[row.Name], row.Timeline = row, map[string]string{}
	}
	for _, visit := range visits {
		for _, name := range []string{visit.Relay, visit.Peer} {
			key := tick{rowsByName[name], visit.PeerRole, (visit.StartedAt.Unix() - axis.start) * timelineWidth / axis.getSeconds()}
			if key.row != nil && !isDrawn[key] && axis.containsTime(visit.StartedAt.Unix()) {
				isDrawn[key] = true
				key.row.Timeline[key.role] += fmt.Sprintf("M%d 0v16", key.x)
			}
		}
	}
}

// memberPage is the data of members.html.
type memberPage struct {
	api.Status
	Stations, Nodes *memberList
}

func (h *Handler) renderStations(request *http.Request, output io.Writer, status api.Status) error {
	return h.templates.ExecuteTemplate(output, "members.html", memberPage{Status: status, Stations: h.listStations(request.Context(), &status, request.URL.Query(), membersPerPage)})
}

func (h *Handler) renderFleet(request *http.Request, output io.Writer, status api.Status) error {
	list := newMemberList(&status, "fleet", "", request.URL.Query())
	list.selectPage(membersPerPage)
	visits, earliest, err := h.listRecentVisits(request.Context(), status.Time)
	if err != nil {
		return err
	}
	list.addTimelines(newTimeAxis(earliest, status.Time.Unix()), visits)
	return h.templates.ExecuteTemplate(output, "members.html", memberPage{Status: status, Nodes: list})
}
