package lookup

import (
	"cmp"
	"io/fs"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store/directory"
	"courier/internal/storage/history"
)

// File describes one accepted version of a path. Entry.Outcome and Entry.SettledAt are valid only
// for a settled file.
type File struct {
	history.Entry
	State fleet.FileState
	// Reason explains fleet.FileSourceLost.
	Reason string
	// K is the number of pieces that rebuild the file, or 0 once it is settled.
	K, LossTolerance uint8
	// PayloadID is the ID under which an unsettled file travels. It differs from ID for a replacement.
	PayloadID manifest.FileID
	// HasReference reports an unsettled file whose payload alone does not suffice.
	HasReference bool
	// IsInquiry reports an unsettled file that is not accepted: the station has only asked whether the
	// base has it, and reads the source again if not.
	IsInquiry bool
}

// IsSettled reports whether the store has processed the file's ack or expiry.
func (f *File) IsSettled() bool {
	return f.State == fleet.FileDelivered || f.State == fleet.FileExpired
}

// MatchesAttributes reports whether info has the file's size and modification time.
func (f *File) MatchesAttributes(info fs.FileInfo) bool {
	return f.SizeBytes == info.Size() && f.ModTime.Equal(info.ModTime())
}

// DescribePending returns the file of an unsettled payload.
func DescribePending(header manifest.Header, secret *manifest.Secret, origin string) File {
	entry := history.NewEntry(header, *secret)
	entry.Origin, entry.ID = origin, secret.GetFileID(header)
	return File{
		Entry: entry, State: fleet.FileAccepted, K: header.K, LossTolerance: header.LossTolerance,
		PayloadID: header.ID, HasReference: secret.Delta.HasReference(), IsInquiry: secret.Delta != nil && secret.Delta.Kind == manifest.DeltaInquiry,
	}
}

// DescribeMember returns the file of a pending member.
func DescribeMember(member *directory.Entry) *File {
	return new(DescribePending(member.Header, &member.Secret, member.Origin))
}

// DescribeMembers is [DescribeMember] for each of members.
func DescribeMembers(members []directory.Entry) []*File {
	files := make([]*File, len(members))
	for index := range members {
		files[index] = DescribeMember(&members[index])
	}
	return files
}

// CompareAcceptance orders files by the time of their acceptance, and then by ID.
func CompareAcceptance(a, b *File) int {
	return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
}

// DescribeSettled returns the file of an entry of the history, or nil for nil.
func (f *Finder) DescribeSettled(entry *history.Entry) *File {
	if entry == nil {
		return nil
	}
	if entry.Outcome == history.Expired && !f.options.IsDelivered(entry.ID) { // an ack overrides an expiry
		return &File{Entry: *entry, State: fleet.FileExpired}
	}
	return &File{Entry: *entry, State: fleet.FileDelivered}
}

// GetSourcePath returns the path from which the file was accepted.
func (f *File) GetSourcePath() string {
	if strings.HasSuffix(f.Origin, "/") {
		return f.Origin + f.Path
	}
	return f.Origin
}
