package clitest

import (
	"fmt"
	"math/rand/v2"
	"runtime"
)

// NewListenAddress returns port 0 of a random loopback host. On a shared host the kernel gives a
// closed port to the next listener, which then receives the connections of any process that still
// dials it, and keeps its previous owner from binding it again. Only Linux routes all of 127.0.0.0/8.
func NewListenAddress() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1:0"
	}
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
