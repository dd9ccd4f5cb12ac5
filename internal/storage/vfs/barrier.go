package vfs

import (
	"cmp"
	"errors"
)

// A Barrier makes many files durable with one call. It writes back their whole file system, so its duration follows all unsynced
// data there instead of the number of files. Callers may rely only on the durability of those files, and not on that of their names.
type Barrier interface {
	// Done is closed once Finish would not wait for unrelated data.
	Done() <-chan struct{}
	// Finish returns what [File.Sync] would have returned for each file. It may be called once. A caller that omits it may sync
	// or close the files at any time.
	Finish() []error
}

// A barrierStarter is a [File] that can be the first of [StartBarrier]. It returns nil if it does not support files.
type barrierStarter interface{ startBarrier(files []File) Barrier }

// StartBarrier begins to sync files, which were opened on one file system and get no further write. It returns [errors.ErrUnsupported]
// unless that file system is known to give the guarantees of fsync this way.
func StartBarrier(files []File) (Barrier, error) {
	if first, canStart := files[0].(barrierStarter); canStart {
		if barrier := first.startBarrier(files); barrier != nil {
			return barrier, nil
		}
	}
	return nil, errors.ErrUnsupported
}

// A serialBarrier syncs nothing before Finish, and then only its files, which is the least that a real file system does.
// Each file has its own [OpSync] under [Inject], so a fault or a power loss can fall between any two.
type serialBarrier []File

func (*memoryFile) startBarrier(files []File) Barrier { return serialBarrier(files) }

func (serialBarrier) Done() <-chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}

func (files serialBarrier) Finish() (errs []error) {
	for _, file := range files {
		errs = append(errs, file.Sync())
	}
	return errs
}

// An injectedBarrier reports an [OpSync] of each file after the real barrier, so a file whose hook fails may yet be durable.
type injectedBarrier struct {
	Barrier
	files []*injectedFile
}

func (*injectedFile) startBarrier(files []File) Barrier {
	b, innerFiles := injectedBarrier{files: make([]*injectedFile, len(files))}, make([]File, len(files))
	for index, file := range files {
		if b.files[index], _ = file.(*injectedFile); b.files[index] == nil {
			return nil
		}
		innerFiles[index] = b.files[index].inner
	}
	switch b.Barrier, _ = StartBarrier(innerFiles); b.Barrier.(type) {
	case nil:
		return nil
	case serialBarrier:
		return serialBarrier(files)
	default:
		return b
	}
}

func (b injectedBarrier) Finish() []error {
	errs := b.Barrier.Finish()
	for index, file := range b.files {
		errs[index] = cmp.Or(errs[index], wrapPathError(OpSync, file.path, file.hook(OpSync, file.path)))
	}
	return errs
}
