package simulation

import (
	"fmt"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// A source is a path at a station, and every version that it has had.
type source struct {
	station, path string
	removeWhen    string // empty unless the path is watched
	versions      []rules.CreationEvent
}

// newSource returns a path without versions, whose name no other path has.
func (m *machine) newSource(directory, removeWhen string) *source {
	m.trial.pathCount++
	return &source{station: m.Name, path: fmt.Sprintf("%s/%s_%d", directory, workload.PlainTextMarker, m.trial.pathCount), removeWhen: removeWhen}
}

func (s *source) getNewest() rules.CreationEvent { return s.versions[len(s.versions)-1] }

// getMaxFileBytes is small, because a trial spends most of its time on bytes that all take the same path.
func (t *trial) getMaxFileBytes() int {
	if t.hasFeature(featureLargeFiles) {
		return 144 << 10
	}
	return 40 << 10
}

// drawNewContent returns content that no file had before, with a modification time that says nothing about its age.
func (t *trial) drawNewContent(maxBytes int) rules.CreationEvent {
	sizeBytes := t.random.IntN(maxBytes)
	if t.drawChance(3) {
		sizeBytes = workload.DrawLogUniform(t.random, maxBytes) - 1
	}
	return rules.CreationEvent{FileKey: rules.FileKey{SizeBytes: sizeBytes, ModTimeNanos: workload.DrawModTime(t.random)}, ContentSeed: t.random.Uint64()}
}

// drawContent returns new content, a copy of any earlier file, or an earlier version of s.
func (t *trial) drawContent(s *source) rules.CreationEvent {
	switch {
	case t.hasFeature(featureRevert) && len(s.versions) > 1 && t.drawChance(2):
		if reverted := workload.SelectOne(t.random, s.versions); reverted.FileKey != s.getNewest().FileKey {
			return reverted
		}
	case t.hasFeature(featureCopy) && len(t.versions) > 0 && t.drawChance(3):
		copied := workload.SelectOne(t.random, t.versions)
		copied.ModTimeNanos = workload.DrawModTime(t.random)
		return copied
	}
	return t.drawNewContent(t.getMaxFileBytes())
}

// addVersion records that s is about to get the content, size and modification time of file.
func (t *trial) addVersion(s *source, file rules.CreationEvent) rules.CreationEvent {
	file.Content = file.GetContent()
	file.Station, file.Path, file.SHA256 = s.station, s.path, workload.ComputeSHA256(file.Content)
	file.Version, file.RemoveWhen, file.LossTolerance = len(s.versions), s.removeWhen, watchedLossTolerance
	t.recordEvent(file)
	s.versions, t.versions = append(s.versions, file), append(t.versions, file)
	return file
}
