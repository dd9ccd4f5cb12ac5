// Package control is the memory page through which the emulator sets a daemon's clocks and fills
// its disk. Both processes map the same file, so a change needs no system call or round trip.
package control

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"courier/internal/clock"
	"courier/internal/storage/vfs"
)

// formatVersion identifies the layout of registers, since the daemon may be another build.
const formatVersion = 1

// registers is the layout of a control file, in the host's byte order.
type registers struct {
	version      atomic.Int64
	elapsedNanos atomic.Int64 // scenario time
	originNanos  atomic.Int64 // Unix time that the wall clock shows at scenario time 0
	diskFull     atomic.Bool
}

const fileSizeBytes = int(unsafe.Sizeof(registers{}))

// Page is a mapped control file. It is safe for concurrent use until Close.
type Page struct {
	mapping   []byte
	registers *registers
}

// Create writes and maps a control file at scenario time 0, with the wall clock at origin.
func Create(path string, origin time.Time) (*Page, error) {
	if err := os.WriteFile(path, make([]byte, fileSizeBytes), 0o600); err != nil {
		return nil, fmt.Errorf("create control file: %w", err)
	}
	page, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	page.registers.version.Store(formatVersion)
	page.registers.originNanos.Store(origin.UnixNano())
	return page, nil
}

// Open maps the control file that [Create] wrote at path.
func Open(path string) (*Page, error) {
	page, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	if version := page.registers.version.Load(); version != formatVersion {
		err := fmt.Errorf("control file %s has version %d, expected %d", path, version, formatVersion)
		return nil, errors.Join(err, page.Close())
	}
	return page, nil
}

func mapFile(path string) (*Page, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open control file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("open control file: %w", err)
	}
	if info.Size() != int64(fileSizeBytes) {
		return nil, fmt.Errorf("control file %s has %d bytes, expected %d", path, info.Size(), fileSizeBytes)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, fileSizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map control file %s: %w", path, err)
	}
	return &Page{mapping: mapping, registers: (*registers)(unsafe.Pointer(&mapping[0]))}, nil
}

// Close unmaps the file. Clocks and file systems derived from p must no longer be used.
func (p *Page) Close() error { return unix.Munmap(p.mapping) }

// SetTime sets the scenario time, which drives both clocks. It must not decrease.
func (p *Page) SetTime(elapsed time.Duration) { p.registers.elapsedNanos.Store(int64(elapsed)) }

// StepWallClock adds offset to the wall clock and leaves the uptime alone.
func (p *Page) StepWallClock(offset time.Duration) { p.registers.originNanos.Add(int64(offset)) }

// SetDiskFull selects whether file systems from [Page.WrapFS] refuse to allocate space.
func (p *Page) SetDiskFull(full bool) { p.registers.diskFull.Store(full) }

// WrapFS returns a view of fileSystem whose writes fail with ENOSPC while the disk is set full.
func (p *Page) WrapFS(fileSystem vfs.FS) vfs.FS {
	return vfs.Inject(fileSystem, func(op vfs.Op, _ string) error {
		if op.NeedsSpace() && p.registers.diskFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
}

// NewClock returns the scenario's clocks, with the uptime counted from this call.
func (p *Page) NewClock() clock.Source {
	return scenarioClock{registers: p.registers, startNanos: p.registers.elapsedNanos.Load()}
}

type scenarioClock struct {
	registers  *registers
	startNanos int64
}

func (c scenarioClock) Now() time.Time {
	return time.Unix(0, c.registers.originNanos.Load()+c.registers.elapsedNanos.Load())
}

func (c scenarioClock) Uptime() time.Duration {
	return time.Duration(c.registers.elapsedNanos.Load() - c.startNanos)
}
