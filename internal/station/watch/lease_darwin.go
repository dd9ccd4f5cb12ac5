package watch

import (
	"errors"
	"os"
)

func setReadLease(*os.File) error { return errors.New("macOS has no file leases") }

func (lease) isIntact() bool { return false }
