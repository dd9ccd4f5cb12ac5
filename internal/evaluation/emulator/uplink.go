package emulator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
)

// uplink takes the files out of the base's output tree. It is safe for concurrent use.
type uplink struct {
	base          *node
	mutex         sync.Mutex
	keptPaths     map[string]bool          // verified files that remain in the output tree
	prefixReaders map[string]*prefixReader // by STATION/PATH
}

// collectDeliveries records each new file as delivered at nowSeconds. It also reads the versions
// directory, which receives the files whose path is taken, such as a second delivery.
func (u *uplink) collectDeliveries(nowSeconds float64) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	root := config.ResolvePath(u.base.directory, u.base.settings.OutputDirectory)
	var collections errgroup.Group
	collections.SetLimit(runtime.GOMAXPROCS(0))
	startCollection := func(path, outputPath string) error {
		if !u.keptPaths[path] {
			collections.Go(func() error { return u.collectFile(path, outputPath, nowSeconds) })
		}
		if u.base.emulation.KeepDelivered {
			u.keptPaths[path] = true
		}
		return nil
	}
	err := errors.Join(
		u.collectPrefixes(nowSeconds),
		walkFiles(root, func(path string) error { return startCollection(path, filepath.ToSlash(path[len(root)+1:])) }),
		walkFiles(filepath.Join(u.base.directory, "versions"), func(path string) error {
			return startCollection(path, u.base.emulation.resolveVersion(path))
		}),
		collections.Wait(),
	)
	if err != nil {
		return fmt.Errorf("collect deliveries: %w", err)
	}
	return nil
}

// collectFile records a file as the delivery of outputPath, and removes it unless files are kept.
func (u *uplink) collectFile(path, outputPath string, nowSeconds float64) error {
	delivered, err := describeFile(path, outputPath)
	if err != nil {
		return err
	}
	u.base.emulation.recorder.addEvent(audit.Event{TimeSeconds: nowSeconds, Node: u.base.Name, Delivered: &delivered})
	if u.base.emulation.KeepDelivered {
		return nil
	}
	return os.Remove(path)
}

// resolveVersion returns the STATION/PATH of the version named ID-NAME at path, or path if no
// accepted file has that ID.
func (e *emulation) resolveVersion(path string) string {
	for name := filepath.Base(path); name != ""; name = name[:max(0, strings.LastIndex(name, "-"))] {
		if outputPath, ok := e.outputPathsByID.Load(name); ok {
			return outputPath.(string)
		}
	}
	return path
}
