// Package test checks the courier binary from outside: real processes, sockets and files.
package test

import (
	"testing"

	"courier/internal/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }
