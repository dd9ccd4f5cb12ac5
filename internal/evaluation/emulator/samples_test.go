package emulator

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/evaluation/scenario"
)

func TestSampledContentIsRepeatableAndUnique(t *testing.T) {
	directory := t.TempDir()
	if _, err := loadSamples(directory); err == nil {
		t.Error("loadSamples() of an empty directory = nil, expected an error")
	}
	for name, content := range map[string]string{"a": "<first>", "b": "", "c": "<second>"} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	samples, err := loadSamples(directory)
	requireSuccess(t, err)
	readContent := func(path string, sizeBytes int64) []byte {
		reader, err := contentSource{1, samples}.newReader(scenario.File{SizeBytes: sizeBytes}, path)
		requireSuccess(t, err)
		content, err := io.ReadAll(reader)
		if err != nil || int64(len(content)) != sizeBytes {
			t.Fatalf("the content has %d bytes and the error %v, expected %d bytes", len(content), err, sizeBytes)
		}
		return content
	}
	readContent("empty", 0)
	readContent("short", 3)
	content := readContent("x", 100)
	if cycle := bytes.Repeat([]byte("<first><second>"), 10); content[0] != '<' || !bytes.Contains(cycle, content[:100-stampBytes]) {
		t.Errorf("the content is %q, expected whole samples in a cycle", content)
	}
	if !bytes.Equal(content, readContent("x", 100)) || bytes.Equal(content[100-stampBytes:], readContent("y", 100)[100-stampBytes:]) {
		t.Error("the content differs for one path or ends alike for two, expected it to depend on the path")
	}
}
