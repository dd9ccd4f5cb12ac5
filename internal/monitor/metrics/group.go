package metrics

import "courier/internal/api"

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (w writer) writeGroup(group *api.Group) {
	w.writeGauge("group_has_leader", "1 if this member of the base group knows of a leader.", convertBool(group.Leader != "" && group.IsMember))
	for _, member := range group.Members {
		w.writeGauge("group_member_info", "Always 1.", 1, "member", member.Name, "member_role", group.DescribeRole(member), "version", member.Version)
		w.writeGauge("group_member_caught_up", "1 if the member is reachable and has all but the last seconds.", convertBool(member.IsCaughtUp), "member", member.Name)
		w.writeGauge("group_member_lag_commands", "Entries of the log that the member has yet to apply.", float64(member.LagCommands), "member", member.Name)
		w.writeGauge("group_member_lacking_files", "Delivered files that the member has yet to get.", float64(member.LackingFiles), "member", member.Name)
		w.writeGauge("group_member_pinned_bytes", "Content that the member keeps for the others.", float64(member.PinnedBytes), "member", member.Name)
	}
}
