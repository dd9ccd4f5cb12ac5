package transport

import (
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// sendBufferBytes, which the kernel doubles, fills 1 Gbit/s at a 30 ms round trip. Autotuning stops
// at half of that and reaches 685 Mbit/s. See journal/congestion-control.md.
const sendBufferBytes = 4 << 20

// allowsSendBuffer reports whether SO_SNDBUF can reach sendBufferBytes. With a lower wmem_max the
// kernel would silently fix the buffer below the size that autotuning reaches.
var allowsSendBuffer = sync.OnceValue(func() bool {
	text, _ := os.ReadFile("/proc/sys/net/core/wmem_max") // no text fails to parse
	maxBytes, err := strconv.Atoi(strings.TrimSpace(string(text)))
	return err == nil && maxBytes >= sendBufferBytes
})

func enlargeSendBuffer(descriptor int) error {
	if !allowsSendBuffer() {
		return nil
	}
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferBytes)
}

// selectBBR fails if the kernel's tcp_bbr module is not loaded. CUBIC, the usual default, treats
// radio loss as congestion: at 1% loss it uses 4% of a 100 Mbit/s link, and BBR 97%.
func selectBBR(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
