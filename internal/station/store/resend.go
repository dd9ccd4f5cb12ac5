package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

// ErrPending reports a call of [Station.Resend] before the file's ack or expiry was processed.
var ErrPending = errors.New("the file is not settled")

// encodeOrigin shortens a source path that ends in the delivered path, as most do, to the directory
// before it. Only a shortened origin ends in a slash.
func encodeOrigin(request Request) string {
	if directory, found := strings.CutSuffix(request.SourcePath, "/"+request.Path); found {
		return directory + "/"
	}
	return request.SourcePath
}

// GetSourcePath returns the path from which the file was accepted.
func (f *File) GetSourcePath() string {
	if strings.HasSuffix(f.Origin, "/") {
		return f.Origin + f.Path
	}
	return f.Origin
}

// Resend accepts a settled file again from its source, under a new ID that the base delivers
// although it has seen the content. It fails unless the source is unchanged, so a request can never
// obtain anything that was not sent before. It returns nil without an error if the path has a
// newer version, which makes a repeated call harmless. An unarchived file comes from its kept copy, even
// if it is not the newest version.
func (s *Station) Resend(ctx context.Context, id manifest.FileID, lossTolerance uint8) (*File, error) {
	file, err := s.GetFile(id)
	if err != nil {
		return nil, err
	}
	if file == nil {
		return nil, fmt.Errorf("the station has no record of file %s", id)
	}
	if !file.IsSettled() {
		return nil, ErrPending
	}
	latest, err := s.GetLatest(file.Path)
	isSuperseded, isUnarchived := latest != nil && latest.ID != id, s.selectUnarchived()(id)
	if err != nil || isSuperseded && !isUnarchived {
		return nil, err
	}
	if file.GetPayloadBytes() > s.GetStatistics().AvailableBytes { // checked first, so that waiting for space reads nothing
		return nil, piece.ErrQuotaExceeded
	}
	request := Request{SourcePath: file.GetSourcePath(), Path: file.Path, Priority: file.Priority, LossTolerance: lossTolerance, Again: true, ResendOf: id}
	if isUnarchived {
		if resent, err := s.resendKeptCopy(ctx, request, file); !isContentLost(err) || isSuperseded {
			return resent, err
		}
	}
	request.FS = s.options.SourceFS
	if request.Expected, err = request.FS.Stat(request.SourcePath); err != nil {
		return nil, err
	}
	if hasPrefix, err := MatchPrefix(ctx, s.options.FS, request, file); err != nil {
		return nil, err
	} else if !hasPrefix || request.Expected.Size() != file.SizeBytes {
		return nil, fmt.Errorf("%q has changed since it was sent", request.SourcePath)
	}
	result, err := s.Accept(ctx, request)
	if err != nil {
		return nil, err
	}
	return &result.File, nil
}

// MatchPrefix reports whether the source of request starts with the content of file.
func MatchPrefix(ctx context.Context, fileSystem vfs.FS, request Request, file *File) (bool, error) {
	in, err := openInput(ctx, fileSystem, request)
	if err != nil {
		return false, err
	}
	defer in.file.Close()
	return in.matchPrefix(file)
}

func (in *input) matchPrefix(file *File) (bool, error) {
	if in.info.Size() < file.SizeBytes {
		return false, nil
	}
	digest, err := in.hashPrefix(file.SizeBytes)
	if err != nil {
		return false, err
	}
	return digest == file.SHA256, in.finishReading()
}
