package station

// CheckDelivered implements [role.Service].
func (s *Service) CheckDelivered() (isMet bool, changed <-chan struct{}) {
	isMet, changed = s.Core.CheckDelivered()
	// A file whose source is lost has left the scheduler without an ack.
	return isMet && s.store.GetStatistics().LostFileCount == 0, changed
}
