package station

import "courier/internal/format/manifest"

// ExpireOnlyInHistory leaves the state of an expired replacement whose delta stays on relays for a later version.
func (s *Service) ExpireOnlyInHistory(text string) error {
	id, err := manifest.ParseFileID(text)
	if err != nil {
		return err
	}
	return s.publishExpiry(nil, []manifest.FileID{id})
}
