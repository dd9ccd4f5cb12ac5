package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Limits of the values in a scenario.
const (
	// MaxSeconds limits times, durations and clock steps to 100 years.
	MaxSeconds         = 100 * 365 * Day
	MaxMbitPerSecond   = 1e9
	MaxRTTMilliseconds = 1000 * Day
	maxLossTolerance   = 255
)

var (
	nodesSchema    = schema{"nodes.csv", []string{"name", "role", "disk_bytes"}, append([]string{"kind"}, rateColumns...)}
	contactsSchema = schema{"contacts.csv", []string{"start_s", "end_s", "node_a", "node_b", "mbit_s"}, []string{"rtt_ms", "loss_percent", "min_priority", "max_bytes"}}
	filesSchema    = schema{"files.csv", []string{"time_s", "station", "path", "size_bytes"}, []string{"content", "priority", "loss_tolerance", "compression_ratio", "growth_s"}}
	faultsSchema   = schema{"faults.csv", []string{"time_s", "node", "fault"}, []string{"duration_s", "value"}}

	invalidNameCharacters = regexp.MustCompile(`[^a-z0-9-]`)
)

// IsValidName reports whether name can name a node.
func IsValidName(name string) bool { return name != "" && !invalidNameCharacters.MatchString(name) }

// ChooseName returns a valid name that resembles text and that no node of s has.
func (s *Scenario) ChooseName(text string) string {
	name := invalidNameCharacters.ReplaceAllString(strings.ToLower(text), "-")
	for slices.ContainsFunc(s.Nodes, func(node Node) bool { return node.Name == name }) {
		name += "-x"
	}
	return name
}

// Load reads and validates the scenario in directory. An error names the file, and the line and
// value if one row is the cause.
func Load(directory string) (*Scenario, error) {
	l := loader{nodeIndexes: map[string]int{}, paths: map[stationPath]bool{}}
	read := func(layout schema, parseRow func(*row)) error {
		return readTable(filepath.Join(directory, layout.fileName), layout, parseRow)
	}
	if err := read(nodesSchema, l.parseNode); err != nil {
		return nil, err
	}
	if baseCount, stationCount := l.CountNodes(RoleBase), l.CountNodes(RoleStation); baseCount == 0 || stationCount == 0 {
		return nil, fmt.Errorf("%s has %d bases and %d stations, expected at least 1 of each",
			filepath.Join(directory, nodesSchema.fileName), baseCount, stationCount)
	}
	if err := read(contactsSchema, l.parseContact); err != nil {
		return nil, err
	}
	if err := read(filesSchema, l.parseFile); err != nil {
		return nil, err
	}
	var planErr error
	l.Plan, planErr = ReadPlan(filepath.Join(directory, planSchema.fileName))
	for _, err := range []error{read(faultsSchema, l.parseFault), planErr, read(tripsSchema, l.parseTrip), read(stopsSchema, l.parseStop)} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	loaded := l.Scenario
	loaded.Sort()
	if err := loaded.checkOverlaps(); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, contactsSchema.fileName), err)
	}
	return &loaded, nil
}

type stationPath struct {
	station int
	path    string
}

type loader struct {
	Scenario
	nodeIndexes map[string]int
	paths       map[stationPath]bool
	totalBytes  int64
}

func (l *loader) parseNode(r *row) {
	node := Node{
		Name:      strings.ToLower(r.getText("name")),
		Role:      getChoice(r, "role", "", RoleStation, RoleRelay, RoleBase),
		Kind:      r.getText("kind"),
		DiskBytes: r.getCount("disk_bytes", MaxBytes),
		Rates:     r.getRates(),
	}
	if !IsValidName(node.Name) {
		r.setError("name is %q, expected only a-z, 0-9 and -", node.Name)
	}
	if _, exists := l.nodeIndexes[node.Name]; exists || l.findMember(node.Name) >= 0 {
		r.setError("name %q is not unique", node.Name)
	}
	if node.Role == RoleBase && l.BaseIndex() >= 0 {
		l.Group.OtherMembers = append(l.Group.OtherMembers, node)
		return
	}
	l.nodeIndexes[node.Name] = len(l.Nodes)
	l.Nodes = append(l.Nodes, node)
}

// findMember returns the position of a name in the base group, or -1.
func (l *loader) findMember(name string) int {
	if len(l.Group.OtherMembers) == 0 {
		return -1
	}
	return slices.IndexFunc(l.ListMembers(), func(member Node) bool { return strings.EqualFold(member.Name, name) })
}

func (l *loader) getNodeIndex(r *row, column string) int {
	index, exists := l.nodeIndexes[strings.ToLower(r.getText(column))]
	if !exists && l.findMember(r.getText(column)) >= 0 {
		r.setError("%s %q is a further member of the base group, expected its first member %q", column, r.getText(column), l.Nodes[l.BaseIndex()].Name)
	} else if !exists {
		r.setError("%s %q is not in %s", column, r.getText(column), nodesSchema.fileName)
	}
	return index
}

func (l *loader) parseContact(r *row) {
	contact := Contact{NodeA: l.getNodeIndex(r, "node_a"), NodeB: l.getNodeIndex(r, "node_b")}
	contact.StartSeconds, contact.EndSeconds, contact.MbitPerSecond = r.getWindow(contact.NodeA == contact.NodeB)
	contact.RTTMilliseconds = r.getOptionalNumber("rtt_ms", 0, MaxRTTMilliseconds, DefaultRTTMilliseconds)
	contact.LossPercent = r.getOptionalNumber("loss_percent", 0, 100, 0)
	metered := MeteredContact{Contact: contact, MinPriority: getChoice(r, "min_priority", PriorityBulk, PriorityBulk, PriorityNormal, PriorityUrgent, PriorityNone)}
	if r.getText("max_bytes") != "" {
		if metered.MaxBytes = r.getCount("max_bytes", MaxBytes); metered.MaxBytes == 0 {
			r.setError("max_bytes is 0, expected a size above 0 or an empty cell")
		}
	}
	if metered.MinPriority == PriorityBulk && metered.MaxBytes == 0 {
		l.Contacts = append(l.Contacts, contact)
	} else {
		l.MeteredContacts = append(l.MeteredContacts, metered)
	}
}

// getWindow returns the columns that contacts.csv and plan.csv share.
func (r *row) getWindow(hasEqualEnds bool) (startSeconds, endSeconds, mbitPerSecond float64) {
	startSeconds, endSeconds = r.getNumber("start_s", 0, MaxSeconds), r.getNumber("end_s", 0, MaxSeconds)
	mbitPerSecond = r.getNumber("mbit_s", 0, MaxMbitPerSecond)
	if endSeconds < startSeconds {
		r.setError("end_s %s is before start_s %s", r.getText("end_s"), r.getText("start_s"))
	}
	if hasEqualEnds {
		r.setError("node_a and node_b are both %q", r.getText("node_a"))
	}
	if mbitPerSecond == 0 {
		r.setError("mbit_s is 0, expected a rate above 0")
	}
	return startSeconds, endSeconds, mbitPerSecond
}

func (l *loader) parseFile(r *row) {
	file := File{
		TimeSeconds:   r.getNumber("time_s", 0, MaxSeconds),
		Station:       l.getNodeIndex(r, "station"),
		Path:          strings.Clone(r.getText("path")),
		SizeBytes:     r.getCount("size_bytes", MaxBytes),
		Content:       getChoice(r, "content", ContentRandom, ContentRandom, ContentTrace),
		Priority:      getChoice(r, "priority", PriorityNormal, PriorityUrgent, PriorityNormal, PriorityBulk),
		LossTolerance: DefaultLossTolerance,
	}
	file.CompressionRatio = r.getOptionalNumber("compression_ratio", 1, float64(MaxBytes), 0)
	file.GrowthSeconds = r.getOptionalNumber("growth_s", 0, file.TimeSeconds, 0)
	if r.getText("loss_tolerance") != "" {
		file.LossTolerance = int(r.getCount("loss_tolerance", maxLossTolerance))
	}
	if node := l.Nodes[file.Station]; node.Role != RoleStation {
		r.setError("station %q has the role %s", node.Name, node.Role)
	}
	if slices.ContainsFunc(strings.Split(file.Path, "/"), func(name string) bool { return name == "" || name == "." || name == ".." }) {
		r.setError(`path is %q, expected a relative path without empty, "." or ".." components`, file.Path)
	}
	key := stationPath{file.Station, file.Path}
	if l.paths[key] {
		r.setError("path %q is not unique at station %q", file.Path, r.getText("station"))
	}
	l.paths[key] = true
	if l.totalBytes += file.SizeBytes; l.totalBytes > MaxBytes {
		r.setError("the sum of size_bytes exceeds the limit of %d", MaxBytes)
	}
	l.Files = append(l.Files, file)
}

func (l *loader) parseFault(r *row) {
	faults, nodeIndex := &l.Group.Faults, l.findMember(r.getText("node"))
	if nodeIndex < 0 {
		faults, nodeIndex = &l.Faults, l.getNodeIndex(r, "node")
	}
	fault := Fault{
		TimeSeconds: r.getNumber("time_s", 0, MaxSeconds),
		Node:        nodeIndex,
		Kind: getChoice(r, "fault", "", FaultDestroy, FaultCrash, FaultPause, FaultWipe,
			FaultRollback, FaultCorrupt, FaultClockSkew, FaultDiskFull),
		DurationSeconds: r.getOptionalNumber("duration_s", 0, MaxSeconds, 0),
	}
	const maxCorruptedBytes = 1_000_000
	switch fault.Kind {
	case FaultRollback:
		fault.Value = r.getNumber("value", 0, MaxSeconds)
	case FaultCorrupt:
		fault.Value = float64(r.getCount("value", maxCorruptedBytes))
	case FaultClockSkew:
		fault.Value = r.getNumber("value", -MaxSeconds, MaxSeconds)
	default: // The other faults have no value.
	}
	*faults = append(*faults, fault)
}

// checkOverlaps returns an error if a pair of nodes has two contacts at once. Contacts must be sorted.
func (s *Scenario) checkOverlaps() error {
	latest := map[[2]int]Contact{}
	for _, contact := range s.Contacts {
		if previous := latest[contact.Pair()]; contact.StartSeconds < previous.EndSeconds {
			return fmt.Errorf("the contacts of %s and %s at %s to %s s and at %s to %s s overlap",
				s.Nodes[contact.NodeA].Name, s.Nodes[contact.NodeB].Name,
				formatNumber(previous.StartSeconds), formatNumber(previous.EndSeconds),
				formatNumber(contact.StartSeconds), formatNumber(contact.EndSeconds))
		}
		latest[contact.Pair()] = contact
	}
	return nil
}
