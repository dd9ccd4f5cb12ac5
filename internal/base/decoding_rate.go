package base

// GetDecodingRate returns what the health report tells stations about the speed of recoded JPEG files, in bytes per second.
func (s *Service) GetDecodingRate() float64 { return s.store.GetDecodingRate() }
