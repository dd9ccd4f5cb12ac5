package netlab

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// deviceQueuePackets is large enough that only the shaper drops packets.
const deviceQueuePackets = 30000

// unshareNetwork moves the calling thread into a new namespace and returns the namespace's path.
func unshareNetwork() (string, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return "", os.NewSyscallError("unshare", err)
	}
	return fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid()), bringUpInterface("lo")
}

// interfaceSetting is one ioctl of netdevice(7).
type interfaceSetting struct {
	operation uint
	setValue  func(*unix.Ifreq)
}

// bringUpInterface applies settings in order to an interface of the calling thread's namespace,
// and then sets it up.
func bringUpInterface(name string, settings ...interfaceSetting) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	up := interfaceSetting{unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP | unix.IFF_MULTICAST | unix.IFF_NOARP) }}
	for _, setting := range append(settings, up) {
		setting.setValue(request)
		if err := unix.IoctlIfreq(socket, setting.operation, request); err != nil {
			return fmt.Errorf("ioctl %#x on interface %s: %w", setting.operation, name, err)
		}
	}
	return nil
}

// openDevice creates a TUN interface with an IPv4 address in the calling thread's namespace. Closing
// the file removes the interface.
func openDevice(address netip.Prefix) (*os.File, error) {
	const path = "/dev/net/tun"
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if err := attachDevice(descriptor, address); err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), path), nil // the poller must not see it before TUNSETIFF
}

func attachDevice(descriptor int, address netip.Prefix) error {
	request, err := unix.NewIfreq("radio%d")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return os.NewSyscallError("ioctl TUNSETIFF", err)
	}
	// SetInet4Addr fails only for a length other than 4.
	// In a user namespace the kernel refuses this, and the queue keeps its 500 packets.
	err = bringUpInterface(request.Name(), interfaceSetting{unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(deviceQueuePackets) }})
	if err != nil && !errors.Is(err, unix.EPERM) {
		return err
	}
	return bringUpInterface(request.Name(),
		interfaceSetting{unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr(address.Addr().AsSlice()) }},
		interfaceSetting{unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr(net.CIDRMask(address.Bits(), 32)) }},
	)
}
