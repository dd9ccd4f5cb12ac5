package emulator

import (
	"context"
	"os"
	"path/filepath"
	"syscall"

	"courier/internal/evaluation/emulator/audit"
)

// blockBytes is the unit of st_blocks and, on Linux, of ru_oublock.
const blockBytes = 512

func (n *node) recordInitialFootprint(context.Context) (err error) {
	n.resources.Initial, err = n.measureFootprint()
	return err
}

func (n *node) recordFinalFootprint(context.Context) (err error) {
	n.resources.Final, err = n.measureFootprint()
	return err
}

// measureFootprint returns the zero value for a node that is down.
func (n *node) measureFootprint() (audit.Footprint, error) {
	if n.process == nil {
		return audit.Footprint{}, nil
	}
	footprint, _ := n.process.readUsage()
	addFile := func(path string) error {
		info, err := os.Lstat(path)
		if err == nil {
			footprint.DiskBytes += info.Sys().(*syscall.Stat_t).Blocks * blockBytes
		}
		return err
	}
	for _, name := range payloadDirectories {
		if err := walkFiles(filepath.Join(n.directory, name), addFile); err != nil {
			return audit.Footprint{}, err
		}
	}
	return footprint, nil
}
