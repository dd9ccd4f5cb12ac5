package vfs

import (
	"errors"
	"os"
)

func setReadLease(*os.File) error { return errors.New("macOS has no file leases") }

func (osLease) IsIntact() bool { return false }
