package emulator

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"courier/internal/config"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/storage/vfs"
)

// uplink takes the files out of the base's output tree. It is safe for concurrent use.
type uplink struct {
	base          *node
	recordedCount atomic.Int64
	mutex         sync.Mutex
	keptPaths     map[string]bool          // verified files that remain in the output tree
	prefixReaders map[string]*prefixReader // by STATION/PATH
}

// collectDeliveries records each new file as delivered: at nowSeconds or, with a speed, when it was renamed. It also
// reads the versions directory, which receives the files whose path is taken, such as a second delivery.
// It removes the files, unless they are kept, once their events are durable.
func (u *uplink) collectDeliveries(nowSeconds float64) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	e := u.base.emulation
	root := config.ResolvePath(u.base.directory, u.base.settings.OutputDirectory)
	var collections errgroup.Group
	var collectedPaths []string
	collections.SetLimit(runtime.GOMAXPROCS(0))
	startCollection := func(path, outputPath string) error {
		if !u.keptPaths[path] {
			collectedPaths = append(collectedPaths, path)
			collections.Go(func() error { return u.recordDelivery(path, outputPath, nowSeconds) })
		}
		return nil
	}
	err := errors.Join(
		u.collectPrefixes(nowSeconds),
		walkFiles(root, func(path string) error { return startCollection(path, filepath.ToSlash(path[len(root)+1:])) }),
		walkFiles(filepath.Join(u.base.directory, "versions"), func(path string) error { return startCollection(path, path) }),
		collections.Wait(),
	)
	if err == nil && len(collectedPaths) > 0 {
		err = e.history.sync()
	}
	for _, path := range collectedPaths {
		if e.KeepDelivered {
			u.keptPaths[path] = true
		} else if err == nil {
			collections.Go(func() error { return os.Remove(path) })
		}
	}
	if err = cmp.Or(err, collections.Wait()); err != nil {
		return fmt.Errorf("collect deliveries: %w", err)
	}
	return nil
}

// locateFile returns the absolute path of a recorded delivery. That of a version is already absolute.
func (u *uplink) locateFile(outputPath string) string {
	return config.ResolvePath(config.ResolvePath(u.base.directory, u.base.settings.OutputDirectory), filepath.FromSlash(outputPath))
}

func (u *uplink) recordDelivery(path, outputPath string, seconds float64) error {
	e := u.base.emulation
	if e.share != nil {
		info, err := os.Lstat(path)
		if err != nil {
			return err
		}
		seconds = e.share.convertTime(vfs.GetStamp(info).ChangeTime)
	}
	delivered, err := describeFile(path, outputPath)
	if err == nil {
		u.recordedCount.Add(1)
		e.history.addEvent(audit.Event{TimeSeconds: seconds, Node: u.base.Name, Delivered: &delivered})
	}
	return err
}
