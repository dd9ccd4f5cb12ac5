package lineage

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const (
	replicaListName                    = "lineage-replicas"
	replicaListFormat statefile.Format = "courier lineage replicas 1"
	maxReplicaCount                    = 16
)

// LocateReplicaList returns the file of [Lineage.RetireReplicas], which has paths of one machine.
func LocateReplicaList(storeDirectory string) string {
	return filepath.Join(storeDirectory, replicaListName)
}

// RetireReplicas records in storeDirectory that its other replica is in replicaDirectory, and turns those in
// earlier such directories into copies. A backup whose settings name one of them then counts as restored.
// A directory that is not mounted stays listed for the next call.
func (l *Lineage) RetireReplicas(storeDirectory, replicaDirectory string) error {
	current, err := filepath.Abs(replicaDirectory)
	if err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(current); err == nil { // A link may later lead to another disk.
		current = resolved
	}
	var listed []string
	listPath := LocateReplicaList(storeDirectory)
	// The list of a copy names the replica of its original, which may be in use.
	if body, isOriginal, _ := replicaListFormat.ReadOriginal(l.fileSystem, listPath); isOriginal {
		listed = wire.ReadBoundedList(wire.NewDecoder(body), maxReplicaCount, (*wire.Decoder).ReadString)
	}
	remaining := []string{current}
	for _, directory := range listed {
		if directory != current && l.retireReplica(directory, current) != nil && len(remaining) < maxReplicaCount {
			remaining = append(remaining, directory)
		}
	}
	if slices.Equal(listed, remaining) {
		return nil
	}
	return replicaListFormat.WriteOriginal(l.fileSystem, listPath, wire.AppendList(nil, remaining, wire.AppendBytes))
}

// retireReplica leaves a replica unchanged if it is the one in currentDirectory, or if another store has written it.
func (l *Lineage) retireReplica(directory, currentDirectory string) error {
	info, err := l.fileSystem.Stat(directory)
	currentInfo, currentErr := l.fileSystem.Stat(currentDirectory)
	if err := errors.Join(err, currentErr); err != nil || vfs.IsSameFile(info, currentInfo) {
		return err
	}
	path := filepath.Join(directory, fileName)
	body, isOriginal, err := fileFormat.ReadOriginal(l.fileSystem, path)
	state, _, decodeErr := decodeState(body)
	if err := cmp.Or(err, decodeErr); err != nil || !isOriginal || len(state.Epochs) == 0 || !l.GetState().HasRun(state.Epochs[len(state.Epochs)-1]) {
		return err
	}
	content, err := vfs.ReadFile(l.fileSystem, path)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(l.fileSystem, path, content, 0o600)
}
