package transfer

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"golang.org/x/sync/errgroup"

	"courier/internal/storage/buffer"
)

const (
	// minPartBytes and maxPartCount are limits of S3. An outage discards the parts that are in flight.
	minPartBytes = 5 << 20
	maxPartCount = 10_000
	// maxSinglePartBytes is the size up to which the round trips of a resumable upload cost more than they can save.
	maxSinglePartBytes = 8 << 20
	hashChunkBytes     = 256 << 10
)

// A Part is a section of a file.
type Part struct {
	// Number starts at 1.
	Number    int
	Offset    int64
	SizeBytes int64
	// MD5 comes from the bytes whose SHA-256 is compared with the station's. It is the only checksum that every S3 server verifies.
	MD5 [md5.Size]byte
}

// IsLarge reports whether the upload of f should be resumable.
func (f *File) IsLarge() bool { return f.SizeBytes > maxSinglePartBytes }

func (f *File) getPartBytes() int64 {
	if !f.IsLarge() {
		return maxSinglePartBytes
	}
	return max(minPartBytes, (f.SizeBytes+maxPartCount-1)/maxPartCount)
}

// CountParts returns at least 1.
func (f *File) CountParts() int {
	return int(max(1, (f.SizeBytes+f.getPartBytes()-1)/f.getPartBytes()))
}

// VisitParts reads f once. It returns [ErrChanged] in place of visiting the last part unless f has its SHA-256.
func (f *File) VisitParts(ctx context.Context, visit func(Part) error) error {
	fileHash := sha256.New()
	for number := 1; number <= f.CountParts() && ctx.Err() == nil; number++ {
		part, partHash := Part{Number: number, Offset: int64(number-1) * f.getPartBytes()}, md5.New()
		part.SizeBytes = min(f.getPartBytes(), f.SizeBytes-part.Offset)
		chunk := buffer.Acquire(int(min(part.SizeBytes+1, hashChunkBytes)))
		count, err := io.CopyBuffer(io.MultiWriter(fileHash, partHash), f.OpenPart(part), chunk)
		if buffer.Release(chunk); err != nil {
			return err
		} else if count != part.SizeBytes {
			return ErrChanged
		}
		if partHash.Sum(part.MD5[:0]); number == f.CountParts() {
			if digest := [sha256.Size]byte(fileHash.Sum(nil)); f.IsGrowing {
				f.SHA256 = digest
			} else if digest != f.SHA256 {
				return ErrChanged
			}
		}
		if err := visit(part); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// OpenPart reads the part again, so the remote must compare the result with [Part.MD5].
func (f *File) OpenPart(part Part) *io.SectionReader {
	return io.NewSectionReader(f.Content, part.Offset, part.SizeBytes)
}

// OpenVerifiedPart is [File.OpenPart] with an error in place of the end if the bytes have changed.
func (f *File) OpenVerifiedPart(part Part) io.Reader {
	return &verifyingReader{f.OpenPart(part), md5.New(), part.MD5}
}

// errChangedDuringUpload is no [ErrChanged], because the next attempt may find the file intact.
var errChangedDuringUpload = errors.New("the file was changed during its upload")

type verifyingReader struct {
	source   io.Reader
	hash     hash.Hash
	expected [md5.Size]byte
}

func (r *verifyingReader) Read(data []byte) (int, error) {
	count, err := r.source.Read(data)
	if r.hash.Write(data[:count]); err == io.EOF && [md5.Size]byte(r.hash.Sum(nil)) != r.expected {
		return 0, errChangedDuringUpload
	}
	return count, err
}

// SendParts calls send concurrently for each part that [File.Progress] lacks, and returns the receipts of all parts in
// order. send returns once the remote durably has the part.
func (f *File) SendParts(ctx context.Context, send func(context.Context, Part) (receipt string, err error)) ([]string, error) {
	receipts := make([]string, f.CountParts())
	sendPart := func(ctx context.Context, part Part, release func(isSent bool)) (err error) {
		receipts[part.Number-1], err = send(ctx, part)
		if release(err == nil); err == nil {
			f.Progress.addPart(part, receipts[part.Number-1])
		}
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	err := f.VisitParts(groupCtx, func(part Part) error {
		var isSent bool
		if receipts[part.Number-1], isSent = f.Progress.findPart(part); isSent {
			return nil
		}
		release, err := f.Window.reserve(groupCtx, part.SizeBytes, f.IsUrgent)
		switch {
		case err != nil:
			return err
		case len(receipts) == 1:
			return sendPart(ctx, part, release)
		}
		group.Go(func() error { return sendPart(ctx, part, release) }) // A failed part does not discard those in flight.
		return nil
	})
	if sendErr := group.Wait(); sendErr != nil && !errors.Is(err, ErrChanged) {
		return nil, sendErr
	}
	return receipts, err
}
