package member

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"courier/internal/api"
	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
	"courier/internal/identity"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// FoundingFileName is the file in the node directory that has a [Founding].
const FoundingFileName = "group-founding"

const foundingFormat statefile.Format = "courier group founding 1"

// Founding is what remains to be done for a single base that becomes the first member of a group.
type Founding struct {
	// IsDue is set until [Files.Found].
	IsDue bool `json:"is_due"`
	// Additions are the members that the group has yet to add.
	Additions []api.GroupAddition `json:"additions"`
}

func (f Files) getFoundingPath() string { return filepath.Join(f.NodeDirectory, FoundingFileName) }

// ReadFounding returns the zero value if nothing remains.
func (f Files) ReadFounding(fileSystem vfs.FS) (founding Founding, err error) {
	body, err := foundingFormat.Read(fileSystem, f.getFoundingPath())
	if errors.Is(err, fs.ErrNotExist) {
		return founding, nil
	} else if err != nil {
		return founding, err
	}
	return founding, json.Unmarshal(body, &founding)
}

// WriteFounding durably replaces the founding.
func (f Files) WriteFounding(fileSystem vfs.FS, founding Founding) error {
	if !founding.IsDue && len(founding.Additions) == 0 {
		return errors.Join(vfs.RemoveIfExists(fileSystem, f.getFoundingPath()), fileSystem.SyncDirectory(f.NodeDirectory))
	}
	body, err := json.Marshal(founding)
	if err != nil {
		return err
	}
	return foundingFormat.Write(fileSystem, f.getFoundingPath(), body)
}

// Found makes a stopped base, which has delivered fileCount files, the only member of the new group of key.
func (f Files) Found(fileSystem vfs.FS, key *identity.Member, fileCount int64) error {
	founding, err := f.ReadFounding(fileSystem)
	if err == nil {
		err = mirror.Found(fileSystem, f.Layout, fileCount)
	}
	if err == nil {
		err = f.saveState(fileSystem, key, group.NewLog(ConvertMember(key.MemberCertificate), mirror.FirstIndex))
	}
	if err != nil {
		return err
	}
	return f.WriteFounding(fileSystem, Founding{Additions: founding.Additions})
}
