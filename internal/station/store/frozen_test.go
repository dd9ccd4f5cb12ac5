package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"sync"
	"testing"

	"courier/internal/station/store/ingest"
	"courier/internal/storage/vfs"
)

const testPageBytes = 4096

// A sourceWriter changes a source, and records the SHA-256 of each content that a commit leaves.
type sourceWriter struct {
	file        vfs.File
	content     []byte
	commitCount int
	digests     map[[sha256.Size]byte]bool
}

// writePage writes a page that depends on w.commitCount and ends in its own CRC-32C.
func (w *sourceWriter) writePage(pageIndex int) {
	page := make([]byte, testPageBytes-crc32.Size)
	binary.BigEndian.PutUint32(page, uint32(w.commitCount))
	page = binary.LittleEndian.AppendUint32(page, crc32.Checksum(page, crc32.MakeTable(crc32.Castagnoli)))
	if pageIndex == w.countPages() {
		w.content = append(w.content, page...)
	}
	copy(w.content[pageIndex*testPageBytes:], page)
	_, _ = w.file.WriteAt(page, int64(pageIndex*testPageBytes)) // a vfs.Memory without a capacity
}

func (w *sourceWriter) countPages() int { return len(w.content) / testPageBytes }

func TestChangingFileIsAcceptedAsItWasAtOneTime(t *testing.T) {
	const pageCount, periodic, readsPerCommit = 600, 0, 9
	for name, test := range map[string]struct {
		// listPages returns the pages that one commit writes.
		listPages func(w *sourceWriter) []int
		// readNumbers selects the reads of the source that a commit precedes, one for each run. With periodic,
		// every pass over the source meets a commit.
		readNumbers []int
		isMapped    bool // the commit leaves the stamp unchanged
	}{
		"appends":                   {listPages: func(w *sourceWriter) []int { return []int{w.countPages()} }, readNumbers: []int{periodic}},
		"one append with a header":  {listPages: func(w *sourceWriter) []int { return []int{w.countPages(), 0} }, readNumbers: []int{1, 2, 11, 12, 13, 14, 17}},
		"one update with a header":  {listPages: func(*sourceWriter) []int { return []int{0, 100} }, readNumbers: []int{1, 2, 3, 12, 14, 17, 18}},
		"one update of two pages":   {listPages: func(*sourceWriter) []int { return []int{30, 130} }, readNumbers: []int{2, 3, 17, 18}},
		"one update of a mapping":   {listPages: func(*sourceWriter) []int { return []int{0, 100} }, readNumbers: []int{2, 18}, isMapped: true},
		"a header that never rests": {listPages: func(w *sourceWriter) []int { return []int{w.countPages(), 0} }, readNumbers: []int{periodic}},
		"a database that never rests": {
			listPages:   func(w *sourceWriter) []int { return []int{0, 70, w.countPages() - 1, w.countPages()} },
			readNumbers: []int{periodic},
		},
		"a ring buffer": {listPages: func(w *sourceWriter) []int { return []int{0, 1 + (2*w.commitCount)%(pageCount-1)} }, readNumbers: []int{periodic}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, readNumber := range test.readNumbers {
				f, request := newFixture(t), newRequest("a")
				request.IsGrowing, request.IsUnfinished = !test.isMapped, true
				file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR|os.O_CREATE, 0o600)
				requireNoError(t, err)
				w := &sourceWriter{file: file, digests: map[[sha256.Size]byte]bool{}}
				for pageIndex := range pageCount {
					w.writePage(pageIndex)
				}
				w.digests[sha256.Sum256(w.content)] = true
				var mutex sync.Mutex
				readCount := 0
				request.FS = vfs.Inject(f.memory, func(op vfs.Op, _ string) error {
					mutex.Lock()
					defer mutex.Unlock()
					if op != vfs.OpRead {
						return nil
					}
					readCount++
					if readNumber == periodic && readCount%readsPerCommit == 0 || readNumber == readCount {
						w.commitCount++
						for _, pageIndex := range test.listPages(w) {
							w.writePage(pageIndex)
						}
						w.digests[sha256.Sum256(w.content)] = true
					}
					return nil
				})
				if test.isMapped {
					request.FS = constantStampFS{request.FS}
				}
				if result, err := f.Accept(t.Context(), request); err != nil || !w.digests[result.SHA256] {
					t.Errorf("commit before read %d: Accept() = %d bytes, %v; expected a content that the source had", readNumber, result.SizeBytes, err)
				}
			}
		})
	}
}

func TestSentFileIsNeverAMixtureOfTwoContents(t *testing.T) {
	for name, test := range map[string]struct {
		wrapFS      func(vfs.FS) vfs.FS
		expectedErr error
	}{
		"mapped":                 {func(inner vfs.FS) vfs.FS { return constantStampFS{inner} }, nil},
		"mapped, without leases": {func(inner vfs.FS) vfs.FS { return noLeaseFS{constantStampFS{inner}} }, nil},
		"written":                {func(inner vfs.FS) vfs.FS { return inner }, ErrChanged},
	} {
		t.Run(name, func(t *testing.T) {
			const pageCount = 1200
			f, request := newFixture(t), newRequest("a")
			file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR|os.O_CREATE, 0o600)
			requireNoError(t, err)
			w := &sourceWriter{file: file}
			for pageIndex := range pageCount {
				w.writePage(pageIndex)
			}
			request.FS = test.wrapFS(f.memory)
			request.Progress = func(int64) {
				if w.commitCount == 0 {
					w.commitCount++
					w.writePage(0)
					w.writePage(pageCount - 100)
				}
			}
			result, err := f.Accept(t.Context(), request)
			if hasContent := result.SHA256 == sha256.Sum256(w.content); !errors.Is(err, test.expectedErr) || err == nil && !hasContent {
				t.Errorf("Accept() = %v with hasContent = %t, expected %v and no mixture", err, hasContent, test.expectedErr)
			}
		})
	}
}

type noLeaseFS struct{ vfs.FS }

func (noLeaseFS) AcquireLease(string) (vfs.Lease, error) { return nil, errors.ErrUnsupported }

// constantStampFS opens files whose Stat does not reflect later writes.
type constantStampFS struct{ vfs.FS }

func (c constantStampFS) OpenFile(path string, flag int, mode os.FileMode) (vfs.File, error) {
	file, err := c.FS.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return constantStampFile{file, info}, err
}

type constantStampFile struct {
	vfs.File
	info os.FileInfo
}

func (c constantStampFile) Stat() (os.FileInfo, error) { return c.info, nil }

func TestLargeFileThatIsRewrittenDuringEveryReadIsNotAccepted(t *testing.T) {
	const sizeBytes = 5 << 20
	f, request := newFixture(t), newRequest("a")
	request.IsGrowing, request.IsUnfinished = true, true
	requireNoError(t, writeSource(f.memory, "a", make([]byte, sizeBytes)))
	file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR, 0)
	requireNoError(t, err)
	var operationCount uint32
	request.FS = vfs.Inject(f.memory, func(vfs.Op, string) (err error) {
		operationCount++
		for offset := int64(0); offset < sizeBytes && err == nil; offset += 4 * testPageBytes {
			_, err = file.WriteAt(binary.BigEndian.AppendUint32(nil, operationCount), offset)
		}
		return err
	})
	if _, err := f.Accept(t.Context(), request); !errors.Is(err, ErrChanged) {
		t.Errorf("Accept() = %v, expected %v", err, ErrChanged)
	}
}

func TestFileWithoutAWriterIsReadOnce(t *testing.T) {
	memory, request := vfs.NewMemory(), Request{SourcePath: "/a"}
	requireNoError(t, vfs.WriteFileAtomic(memory, request.SourcePath, []byte("content"), 0o600))
	in, err := ingest.OpenInput(t.Context(), memory, request)
	requireNoError(t, err)
	requireNoError(t, in.UseUnchanged(func(used *ingest.Input) error {
		if used != in {
			t.Errorf("the input is a %T, expected the source itself", used.File)
		}
		return nil
	}))
}
