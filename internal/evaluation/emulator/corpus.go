package emulator

import (
	"fmt"
	"io/fs"
	"os"

	"courier/internal/evaluation/scenario"
)

// substituteCorpus returns s with the regular files below directory in place of its own. Each is offered
// once, because a repeated file would not travel. They take the times, stations and other settings of
// evenly spaced files of s.
func substituteCorpus(s *scenario.Scenario, directory string) (*scenario.Scenario, error) {
	var corpus []scenario.File
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			corpus = append(corpus, scenario.File{Path: path, SizeBytes: info.Size()})
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list the corpus %s: %w", directory, err)
	}
	if len(corpus) == 0 || len(s.Files) == 0 {
		return nil, fmt.Errorf("the corpus %s has %d regular files and the scenario %d, expected at least 1 of each", directory, len(corpus), len(s.Files))
	}
	for index, found := range corpus {
		corpus[index] = s.Files[int64(index)*int64(len(s.Files))/int64(len(corpus))]
		corpus[index].Path, corpus[index].SizeBytes = found.Path, found.SizeBytes
		corpus[index].GrowthSeconds = 0
	}
	substituted := *s
	substituted.Files = corpus
	return &substituted, nil
}
