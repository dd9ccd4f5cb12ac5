//go:build !linux

package transport

import "errors"

func enlargeSendBuffer(int) error { return nil }

func selectBBR(int) error { return errors.ErrUnsupported }
