package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Rule is one checked consequence of a promise in docs/promises.md.
type Rule string

const (
	ruleIdentity     Rule = "P1 an ID names one offered file"
	ruleRepeat       Rule = "P1 a repeated send keeps its ID"
	ruleRefusal      Rule = "P1 a refusal is reported and stores nothing"
	ruleQuota        Rule = "P1 a node keeps to its quota"
	ruleIntact       Rule = "P2 a delivered file is intact"
	rulePrefix       Rule = "P2 growing/ has only true prefixes"
	ruleOnce         Rule = "P2 a file is delivered once"
	ruleAck          Rule = "P2 an ack follows the delivery"
	ruleHookHash     Rule = "P2 the hook's file has the stated hash"
	ruleDelivery     Rule = "P3 an accepted file is delivered"
	ruleSurvival     Rule = "P3 a protected file survives its station"
	ruleProtection   Rule = "P3 protected meets the loss tolerance"
	ruleRelease      Rule = "P3 acks return and free space"
	ruleHookRuns     Rule = "P3 the hook gets every file, the newest last"
	ruleResend       Rule = "P3 a requested file arrives again"
	ruleOutcome      Rule = "P3 the ID that a user saw ends as delivered"
	ruleExposure     Rule = "P3 a file lost with its station was counted as exposed"
	ruleSecondCopy   Rule = "P4 an unarchived file survives the base's disk"
	ruleAckedBytes   Rule = "P4 the base keeps the acked bytes of a growing file"
	ruleSource       Rule = "P4 the station keeps its copy"
	rulePiece        Rule = "P4 a node keeps its pieces"
	ruleRemoval      Rule = "P4 remove_when deletes nothing early"
	ruleOrder        Rule = "P5 no older version takes the path"
	ruleNewest       Rule = "P5 the newest version ends at the path"
	ruleRemoteNewest Rule = "P5 the newest version is current at the remote"
	ruleSecrecy      Rule = "P6 a relay reveals nothing"
	ruleIntrusion    Rule = "P6 a stolen relay is refused"
	rulePushOnce     Rule = "a push is applied intact, once and in order"
	rulePushArrives  Rule = "a push reaches each recipient"
	rulePushNewest   Rule = "the newest push ends up applied"
	ruleConvergence  Rule = "a replaced relay gets its kind's settings"
	ruleReadback     Rule = "the base shows each node's version and settings"
	ruleRecovery     Rule = "recover finishes"
	ruleHookWarning  Rule = "a missing hook causes a warning"
	ruleRows         Rule = "files lists each version once, and no part"
	ruleService      Rule = "a node serves, and its contacts end"
	rulePartCount    Rule = "growing files make few parts without acks"
	ruleChain        Rule = "expedite and expire apply to the increments of a file"
	ruleWait         Rule = "wait --until delivered is true"
	ruleDone         Rule = "a done contact has brought the acks"
	ruleStatus       Rule = "status agrees with files"
	ruleVerify       Rule = "verify agrees with the disk"
)

// allRules must each apply in every run, because a rule that never applies checks nothing.
var allRules = []Rule{
	ruleIdentity, ruleRepeat, ruleRefusal, ruleQuota, ruleIntact, rulePrefix, ruleOnce, ruleAck, ruleHookHash, ruleDelivery, ruleSurvival,
	ruleProtection, ruleRelease, ruleHookRuns, ruleResend, ruleSource, rulePiece, ruleRemoval, ruleOrder, ruleNewest,
	ruleSecrecy, ruleIntrusion, rulePushOnce, rulePushArrives, ruleWait, ruleDone, ruleStatus, ruleVerify,
	ruleOutcome, ruleExposure, ruleAckedBytes, rulePushNewest, ruleRows, ruleService, rulePartCount, ruleChain,
	ruleSecondCopy, ruleRemoteNewest, ruleConvergence, ruleReadback, ruleRecovery, ruleHookWarning,
}

// These rules apply only to a trial with the real binary, only to a simulated one, or only to a scripted one.
var (
	CommandLineRules = []Rule{ruleIntrusion, ruleVerify}
	SimulationRules  = []Rule{ruleSecondCopy, ruleRemoteNewest, ruleConvergence, ruleReadback, ruleRecovery, ruleHookWarning}
	LongTrialRules   = []Rule{rulePartCount, ruleChain}
)

// Counts holds the figures of one or more trials, by name.
type Counts map[string]int

// The names of the main figures.
const (
	countAccepted   = "files accepted"
	CountDelivered  = "files delivered"
	countExpired    = "files expired"
	countExcused    = "files lost with a station's store"
	CountNodeFaults = "node faults"
	CountLinkFaults = "link faults"
)

func formatFaultCount(role string, kind FaultKind) string {
	return fmt.Sprint("fault: ", role, " ", kind)
}

func formatRuleCount(rule Rule) string { return "rule applied: " + string(rule) }

// CountConvergence and CountResend are the keys in [Counts] of the rules for a replaced relay and for a requested file.
var CountConvergence, CountResend = formatRuleCount(ruleConvergence), formatRuleCount(ruleResend)

// AddCounts adds the figures of another trial.
func (c Counts) AddCounts(other Counts) {
	for name, count := range other {
		c[name] += count
	}
}

// ListUnappliedRules returns the rules that checked nothing, except those in ignored.
func (c Counts) ListUnappliedRules(ignored ...Rule) []Rule {
	return slices.DeleteFunc(slices.Clone(allRules), func(rule Rule) bool { return c[formatRuleCount(rule)] > 0 || slices.Contains(ignored, rule) })
}

func (c Counts) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%10d  %s\n", c[name], name)
	}
	return text.String()
}

// A Violation is one case in which a rule did not hold.
type Violation struct {
	Rule    Rule
	Message string
}

func (v Violation) String() string { return fmt.Sprint(v.Rule, ": ", v.Message) }

// Verdict collects how often each rule applied, and where it did not hold.
type Verdict struct {
	Counts     Counts
	Violations []Violation
	// deniedExemptions excuse nothing.
	deniedExemptions []Exemption
}

// checkRule counts one application of rule, and records a violation unless isMet. It returns isMet.
func (v *Verdict) checkRule(rule Rule, isMet bool, format string, arguments ...any) bool {
	v.Counts[formatRuleCount(rule)]++
	if !isMet {
		v.Violations = append(v.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
	}
	return isMet
}
