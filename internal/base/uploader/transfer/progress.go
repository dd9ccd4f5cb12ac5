package transfer

import (
	"crypto/md5"
	"path/filepath"
	"sync"

	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var progressFormat = recordlog.Format{Name: "upload parts", Version: 1}

// Progress has the parts of one unfinished upload. It only saves time, so it ignores the errors of its disk.
type Progress struct {
	fs   vfs.FS
	path string // empty for an upload that is not resumed
	// Name is that of the file on the remote, and UploadID is the remote's handle. Both are empty before [Progress.Begin].
	Name, UploadID string

	mutex     sync.Mutex
	log       *recordlog.Log
	parts     map[int]sentPart
	sentBytes int64
}

type sentPart struct {
	md5     [md5.Size]byte
	receipt string
}

// OpenProgress reads the file at path, if there is one.
func OpenProgress(fileSystem vfs.FS, path string) *Progress {
	p := &Progress{fs: fileSystem, path: path, parts: map[int]sentPart{}}
	p.log, _, _ = recordlog.Open(fileSystem, path, progressFormat, func(_ int64, record []byte) error {
		d := wire.NewDecoder(record)
		if number := d.ReadInt(); number == 0 {
			p.Name, p.UploadID = d.ReadString(), d.ReadString()
		} else {
			p.parts[number] = sentPart{[md5.Size]byte(d.ReadFixed(md5.Size)), d.ReadString()}
		}
		return d.Finish()
	})
	return p
}

// Begin forgets every part, and records a new upload.
func (p *Progress) Begin(name, uploadID string) {
	p.Close()
	p.Name, p.UploadID, p.parts = name, uploadID, nil
	if p.path == "" {
		return
	}
	_ = vfs.MkdirAllSynced(p.fs, filepath.Dir(p.path), 0o700)
	err := recordlog.Write(p.fs, p.path, progressFormat, func(appendRecord recordlog.AppendFunc) error {
		_, err := appendRecord(wire.AppendBytes(wire.AppendBytes([]byte{0}, name), uploadID))
		return err
	})
	if err == nil {
		p.log, _, _ = recordlog.Open(p.fs, p.path, progressFormat, nil)
	}
}

// Discard follows the completion or the end of the upload on the remote.
func (p *Progress) Discard() {
	if p.Close(); p.path != "" && p.UploadID != "" {
		_ = p.fs.Remove(p.path)
	}
	p.Name, p.UploadID, p.parts = "", "", nil
}

// Close keeps the file for the next attempt.
func (p *Progress) Close() {
	if p.log != nil {
		_ = p.log.Close()
		p.log = nil
	}
}

// CountSentBytes returns the size of the parts that this attempt has sent or skipped. It is safe for concurrent use.
func (p *Progress) CountSentBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sentBytes
}

// findPart does not find a part that was sent while the file had other bytes.
func (p *Progress) findPart(part Part) (receipt string, isSent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sent, exists := p.parts[part.Number]
	if !exists || sent.md5 != part.MD5 {
		return "", false
	}
	p.sentBytes += part.SizeBytes
	return sent.receipt, true
}

func (p *Progress) addPart(part Part, receipt string) {
	p.mutex.Lock()
	p.sentBytes += part.SizeBytes
	p.mutex.Unlock()
	if p.log != nil {
		_, _ = p.log.Append(wire.AppendBytes(append(wire.AppendUvarint(nil, part.Number), part.MD5[:]...), receipt))
		_ = p.log.Sync()
	}
}
