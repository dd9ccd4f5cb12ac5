package api

import "slices"

// codesByRemedy has the warnings that call for the same action. Each code occurs at most once.
var codesByRemedy = map[string][]string{
	"check this node's disk": {
		"store_error", "store_missing", "damaged_pieces", "index_rebuilding", "pieces_unreadable", "spool_repaired", "spool_unreadable", "source_lost",
		"growing_file_damaged", "push_store_failed", "push_blocked", "push_config_unsaved",
	},
	"free space or raise the quota": {"quota_low", "files_refused", "base_full", "disk_low"},
	"finish the restore":            {"history_lost", "history_incomplete", "backlog_lost", "version_unconfirmed", "store_behind", "files_revoked"},
	"check the watched directories": {"watch_unreadable", "watch_failed", "watch_missed", "watch_idle"},
	"fix the hooks":                 {"contact_hook_failed", "inbox_hook_failed", "delivery_hook_failed"},
	"check the upload":              {"upload_failed", "upload_behind"},
	"push again":                    {"push_failed", "push_lost"},
	"set the clocks":                {"clock_skew", "clocks_disagree"},
	"check the other nodes":         {"member_overdue", "member_unhealthy"},
}

// WarningGroup is one entry in a list of warnings for people.
type WarningGroup struct {
	// Severity is the highest of Warnings.
	Severity Severity
	// Remedy is empty unless there are several Warnings.
	Remedy   string
	Warnings []Warning
}

// GroupWarnings joins the warnings that have the same remedy. Groups with a fault come first.
func (s Status) GroupWarnings() (groups []WarningGroup) {
	for _, isFault := range []bool{true, false} {
		for _, warning := range s.Warnings {
			if isFault == (warning.Severity == SeverityFault) {
				groups = addToGroups(groups, warning)
			}
		}
	}
	return groups
}

func addToGroups(groups []WarningGroup, warning Warning) []WarningGroup {
	remedy := findRemedy(warning.Code)
	index := slices.IndexFunc(groups, func(group WarningGroup) bool { return findRemedy(group.Warnings[0].Code) == remedy })
	if remedy == "" || index < 0 {
		return append(groups, WarningGroup{Severity: warning.Severity, Warnings: []Warning{warning}})
	}
	groups[index].Remedy = remedy
	groups[index].Warnings = append(groups[index].Warnings, warning)
	return groups
}

// findRemedy returns "" if no other warning shares the remedy of code.
func findRemedy(code string) string {
	for remedy, codes := range codesByRemedy {
		if slices.Contains(codes, code) {
			return remedy
		}
	}
	return ""
}
