package station

// CheckDelivered implements [role.Service]. The scheduler lacks the files that are lost or replaced, and
// the store cannot name those of an unreadable spool file or of a lost store.
func (s *Service) CheckDelivered() (isMet bool, changed <-chan struct{}) {
	if isMet, changed = s.Core.CheckDelivered(); !isMet || s.Node.IsCatchingUp() {
		return false, changed
	}
	statistics := s.store.GetStatistics()
	return statistics.Pending.FileCount == 0 && len(statistics.UnreadableSpools) == 0 && len(s.listUnknownFiles()) == 0, changed
}
