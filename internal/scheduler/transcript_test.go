package scheduler_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/scheduler"
)

var isRewriting = flag.Bool("rewrite", false, "replace the expected decisions in testdata/*.txt")

// TestTranscripts runs each script in testdata, and compares the decisions of the utility policy with the
// indented lines that follow each command. docs/scheduler.md lists the commands.
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata has no transcripts")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			actual := runTranscript(t, string(expected))
			if *isRewriting {
				if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if actual != string(expected) {
				t.Errorf("the decisions differ from %s; -rewrite accepts them:\n%s", path, actual)
			}
		})
	}
}

// transcript is the state of one script.
type transcript struct {
	*testFleet
	nodes map[string]*testNode
	files []manifest.Header
	names []string
	// windowPieces is the capacity of a contact.
	windowPieces int
}

func runTranscript(t *testing.T, script string) string {
	f := newTestFleet(t, "utility")
	s := &transcript{testFleet: f, nodes: map[string]*testNode{"station": f.station, "base": f.base}, windowPieces: 64}
	var output strings.Builder
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		output.WriteString(line)
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			for _, result := range s.runCommand(fields[0], fields[1:]) {
				output.WriteString("    " + result + "\n")
			}
		}
	}
	return output.String()
}

func (s *transcript) runCommand(command string, arguments []string) (results []string) {
	switch command {
	case "window":
		s.windowPieces = s.parseNumber(arguments[0])
	case "quota":
		s.getNode(arguments[0]).quotaBytes = int64(s.parseNumber(arguments[1])) * megabyte
	case "wait":
		s.now += fleet.Time(s.parseNumber(arguments[0])) * hour
	case "history":
		for range s.parseNumber(arguments[0]) {
			s.runHistory(arguments[1:])
		}
	case "accept":
		s.acceptFiles(arguments)
	case "meet":
		return s.runMeeting(s.getNode(arguments[0]), s.getNode(arguments[1]))
	case "protected":
		for i, header := range s.files {
			results = append(results, fmt.Sprintf("%s: %t", s.names[i], s.station.IsProtected(header)))
		}
	default:
		s.t.Fatalf("unknown command %q", command)
	}
	return results
}

func (s *transcript) parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return number
}

func (s *transcript) getNode(name string) *testNode {
	if s.nodes[name] == nil {
		s.nodes[name] = s.addRelay()
	}
	return s.nodes[name]
}

// runHistory runs steps, each of which is a number of hours to wait or a saturated contact such as a-b.
func (s *transcript) runHistory(steps []string) {
	for _, step := range steps {
		sender, receiver, isContact := strings.Cut(step, "-")
		if !isContact {
			s.now += fleet.Time(s.parseNumber(step)) * hour
			continue
		}
		l := s.openLink(s.getNode(sender), s.getNode(receiver))
		s.now += 60
		for _, c := range []*scheduler.Contact{l.sending, l.receiving} {
			c.EndSaturated(s.now, int64(s.windowPieces)*megabyte)
		}
	}
}

// acceptFiles adds a file of 16 pieces for each name. A priority or f=N applies to the names after it.
func (s *transcript) acceptFiles(arguments []string) {
	priority, tolerance := manifest.PriorityNormal, uint8(0)
	for _, argument := range arguments {
		if text, isTolerance := strings.CutPrefix(argument, "f="); isTolerance {
			tolerance = uint8(s.parseNumber(text))
		} else if parsed, err := manifest.ParsePriority(argument); err == nil {
			priority = parsed
		} else {
			header := s.acceptFile(16, priority)
			s.station.RemoveSource(header.ID)
			header.LossTolerance = tolerance
			s.station.AddSource(header)
			s.files, s.names = append(s.files, header), append(s.names, argument)
		}
	}
}

func (s *transcript) runMeeting(sender, receiver *testNode) (results []string) {
	l := s.openLink(sender, receiver)
	l.observeTransfer = func(transfer scheduler.Transfer, storedCount int) {
		name := s.names[transfer.Header.ID.Sequence]
		results = append(results, fmt.Sprintf("%s: %d pieces (%s, %s)", name, storedCount, transfer.Class, transfer.Reason))
	}
	l.transferPieces(s.windowPieces)
	s.now += 60
	l.sending.End(s.now, int64(s.windowPieces)*megabyte)
	l.receiving.End(s.now, int64(s.windowPieces)*megabyte)
	if len(results) == 0 {
		return []string{"nothing"}
	}
	return results
}
