package promises

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A rule is one checked consequence of a promise. docs/promises.md describes each.
type rule string

const (
	ruleIdentity    rule = "P1 an ID names one offered file"
	ruleRepeat      rule = "P1 a repeated send keeps its ID"
	ruleRefusal     rule = "P1 a refusal is reported and stores nothing"
	ruleQuota       rule = "P1 a node keeps to its quota"
	ruleIntact      rule = "P2 a delivered file is intact"
	rulePrefix      rule = "P2 growing/ has only true prefixes"
	ruleOnce        rule = "P2 a file is delivered once"
	ruleAck         rule = "P2 an ack follows the delivery"
	ruleHookHash    rule = "P2 the hook's file has the stated hash"
	ruleDelivery    rule = "P3 an accepted file is delivered"
	ruleSurvival    rule = "P3 a protected file survives its station"
	ruleProtection  rule = "P3 protected meets the loss tolerance"
	ruleRelease     rule = "P3 acks return and free space"
	ruleHookRuns    rule = "P3 the hook gets every file, the newest last"
	ruleResend      rule = "P3 a requested file arrives again"
	ruleSource      rule = "P4 the station keeps its copy"
	rulePiece       rule = "P4 a node keeps its pieces"
	ruleRemoval     rule = "P4 remove_when deletes nothing early"
	ruleOrder       rule = "P5 no older version takes the path"
	ruleNewest      rule = "P5 the newest version ends at the path"
	ruleSecrecy     rule = "P6 a relay reveals nothing"
	ruleIntrusion   rule = "P6 a stolen relay is refused"
	rulePushOnce    rule = "a push is applied intact, once and in order"
	rulePushArrives rule = "a push reaches each recipient"
	ruleWait        rule = "wait --until delivered is true"
	ruleDone        rule = "a done contact has brought the acks"
	ruleStatus      rule = "status agrees with files"
	ruleVerify      rule = "verify agrees with the disk"
)

// allRules must each apply in every run, because a rule that never applies checks nothing.
var allRules = []rule{
	ruleIdentity, ruleRepeat, ruleRefusal, ruleQuota, ruleIntact, rulePrefix, ruleOnce, ruleAck, ruleHookHash, ruleDelivery, ruleSurvival,
	ruleProtection, ruleRelease, ruleHookRuns, ruleResend, ruleSource, rulePiece, ruleRemoval, ruleOrder, ruleNewest,
	ruleSecrecy, ruleIntrusion, rulePushOnce, rulePushArrives, ruleWait, ruleDone, ruleStatus, ruleVerify,
}

// counts holds the figures of one or more trials, by name.
type counts map[string]int

const (
	countAccepted   = "files accepted"
	countDelivered  = "files delivered"
	countExpired    = "files expired"
	countExcused    = "files lost with a station's store"
	countNodeFaults = "node faults"
	countLinkFaults = "link faults"
)

func formatFaultCount(role string, kind faultKind) string {
	return fmt.Sprint("fault: ", role, " ", kind)
}

func formatRuleCount(rule rule) string { return "rule applied: " + string(rule) }

func (c counts) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%10d  %s\n", c[name], name)
	}
	return text.String()
}

type violation struct {
	rule    rule
	message string
}

// verdict collects how often each rule applied, and where it did not hold.
type verdict struct {
	counts     counts
	violations []violation
}

// checkRule counts one application of rule, and records a violation unless isMet. It returns isMet.
func (v *verdict) checkRule(rule rule, isMet bool, format string, arguments ...any) bool {
	v.counts[formatRuleCount(rule)]++
	if !isMet {
		v.violations = append(v.violations, violation{rule, fmt.Sprintf(format, arguments...)})
	}
	return isMet
}

// checkRuleUnless is checkRule, except that an exempt case is only counted as such.
func (v *verdict) checkRuleUnless(isExempt bool, rule rule, isMet bool, format string, arguments ...any) {
	if !isExempt {
		v.checkRule(rule, isMet, format, arguments...)
	} else if !isMet {
		v.counts["exemption used: "+string(rule)]++
	}
}
