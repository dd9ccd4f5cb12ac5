package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// EndSaturated ends the contact as if a transfer had been cut.
func (c *Contact) EndSaturated(now fleet.Time, linkBytes int64) {
	c.offered[manifest.FileID{}] = Transfer{}
	c.End(now, linkBytes)
}

// ListOversizeFiles returns a station's files that cannot be delivered until the fleet has more space.
func (s *Scheduler) ListOversizeFiles(now fleet.Time) (files []*File) {
	if s.config.Role != fleet.RoleStation || s.inventory.maxFileBytes <= s.getRoutes(now).minQuotaBytes {
		return nil
	}
	for f := range s.inventory.all {
		if obstacle := s.FindObstacle(f, now); obstacle == ObstacleBaseTooSmall || obstacle == ObstacleRelaysTooSmall {
			files = append(files, f)
		}
	}
	return files
}
