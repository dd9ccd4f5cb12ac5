//go:build !linux

package netlab

import (
	"errors"
	"net/netip"
	"os"
)

func unshareNetwork() (string, error) { return "", errors.ErrUnsupported }

func openDevice(netip.Prefix) (*os.File, error) { return nil, errors.ErrUnsupported }
