//go:build !linux

package transport

import (
	"context"
	"errors"
	"syscall"
)

func enlargeSendBuffer(int) error { return nil }

func selectBBR(int) error { return errors.ErrUnsupported }

func postponeRTTProbes(context.Context, syscall.Conn) {}
