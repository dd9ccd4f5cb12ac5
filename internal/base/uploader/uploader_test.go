package uploader

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/base/uploader/transfer"
	"courier/internal/base/uploader/uploadertest"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestMain(m *testing.M) {
	uploadertest.SetEnvironment()
	os.Exit(m.Run())
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A remoteTest has an empty remote behind a proxy, and the disk of a base.
type remoteTest struct {
	*testing.T
	uploadertest.Remote
	proxy      *uploadertest.Proxy
	directory  string
	uploader   *Uploader
	sequence   uint32
	restoredAt time.Time
}

func newRemoteTest(t *testing.T, server uploadertest.Server) *remoteTest {
	x := &remoteTest{T: t, proxy: uploadertest.StartProxy(t, server.Address), directory: t.TempDir()}
	x.Remote = server.NewRemote(t, x.proxy.Address)
	x.uploader = x.startUploader(func() error { return nil })
	return x
}

func (x *remoteTest) startUploader(confirmLeadership func() error) *Uploader {
	u, err := New(Options{
		Settings: x.Settings, FS: vfs.OS, ProgressDirectory: filepath.Join(x.directory, "parts"),
		Environment: transfer.Environment{FleetID: "fleet", RestoredAt: x.restoredAt, ConfirmLeadership: confirmLeadership}, Logger: slog.New(slog.DiscardHandler),
	})
	requireSuccess(x.T, err)
	x.Cleanup(u.Close)
	return u
}

// deliver gives all versions one modification time.
func (x *remoteTest) deliver(path, content string) upload.Notification {
	x.sequence++
	entry := &history.Entry{
		ID: manifest.FileID{Station: 1, Epoch: 2, Sequence: x.sequence}, StationName: "north", Path: path, Version: uint64(x.sequence),
		SizeBytes: int64(len(content)), SHA256: sha256.Sum256([]byte(content)), ModTime: time.Unix(1_700_000_000, 5),
	}
	destination := filepath.Join(x.directory, entry.ID.String())
	requireSuccess(x.T, os.WriteFile(destination, []byte(content), 0o600))
	return upload.Notification{Entry: entry, Destination: destination, IsCurrent: true, IsDelivered: func(manifest.FileID) bool { return true }}
}

func (x *remoteTest) upload(files ...upload.Notification) {
	x.Helper()
	for _, file := range files {
		requireSuccess(x.T, x.uploader.UploadFile(x.Context(), file, false))
	}
}

func summarize(content string) string {
	if len(content) > 40 {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(content)))
	}
	return content
}

var generatedNamePattern = regexp.MustCompile(`replaced-by-[^/]+|00000001-[0-9a-f]+-\d+`)

// expectFiles takes pairs of a name and a content. "*" stands for a file ID and for a backup directory.
func (x *remoteTest) expectFiles(namesAndContents ...string) {
	x.Helper()
	var actual, expected []string
	for name, content := range x.ReadFiles() {
		actual = append(actual, generatedNamePattern.ReplaceAllString(name, "*")+" = "+summarize(content))
	}
	for pair := range slices.Chunk(namesAndContents, 2) {
		expected = append(expected, pair[0]+" = "+summarize(pair[1]))
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		x.Fatalf("the remote has %q, expected %q", actual, expected)
	}
}

func generateContent(seed byte, sizeBytes int) string {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}

func TestRealServers(t *testing.T) {
	for serverName, start := range uploadertest.Starters {
		t.Run(serverName, func(t *testing.T) {
			t.Parallel()
			server := start(t)
			for name, test := range map[string]func(*remoteTest){
				"versions": testVersions, "names": testNames, "conflicts": testConflicts, "changed file": testChangedFile, "growing file": testGrowingFile,
				"outage": testOutage, "deposed leader": testDeposedLeader, "damage in transit": testDamageInTransit, "other base": testOtherBase,
				"concurrency": testConcurrency, "cut small file": testCutSmallFile,
			} {
				t.Run(name, func(t *testing.T) { test(newRemoteTest(t, server)) })
			}
		})
	}
}

func testVersions(x *remoteTest) {
	large := generateContent(1, 11<<20)
	first, second, late, empty := x.deliver("a/log", "one"), x.deliver("a/log", "two"), x.deliver("a/log", "old"), x.deliver("empty", "")
	late.IsCurrent = false
	third := x.deliver("a/log", large)
	x.upload(first, first, second, second, late, late, empty, empty, third, third, x.deliver("a/log", ""))
	x.expectFiles("files/north/a/log", "", "files/north/empty", "", "versions/*/log", "one", "versions/*/log", "two", "versions/*/log", large,
		"versions/late/north/a/*-log", "old")
	if x.Directory != "" {
		if info, err := os.Stat(x.Directory + "/files/north/empty"); err != nil || info.ModTime().Unix() != empty.ModTime.Unix() {
			x.Errorf("the remote file has the attributes %v (error %v), expected the time %s", info, err, empty.ModTime)
		}
	}
}

func testNames(x *remoteTest) {
	var expected []string
	keysByName := map[string]string{
		"a b+c%20&?#=.txt": "", `'$(touch x)';"`: "", "-rf": "", "new\nline\r\nX-Amz-Acl: public": "", "日本/é": "", "<a>&amp;": "", "tab\t\x01": "", " ": "",
		"latin\xe9": "latin\u201bE9", "latin\u201bE9": "latin\u201b\u201bE9",
	}
	if !strings.Contains(x.Name(), "SeaweedFS") { // It stores a backslash as a slash.
		keysByName[`back\slash\`] = ""
	}
	for name, key := range keysByName {
		if x.upload(x.deliver(name, "old"), x.deliver(name, "new")); key == "" || x.Directory != "" {
			key = name
		}
		expected = append(expected, "files/north/"+key, "new", "versions/*/"+filepath.Base(key), "old")
	}
	x.upload(x.deliver(strings.Repeat(strings.Repeat("d", 200)+"/", 25)+"deep", "long"))
	x.expectFiles(append(expected, "versions/late/north/*-deep", "long")...)
}

func testConflicts(x *remoteTest) {
	markConflict := func(file upload.Notification) upload.Notification { file.MayConflict = true; return file }
	x.upload(x.deliver("a", "file"), x.deliver("ab", "other"), markConflict(x.deliver("a/b/c", "below")), markConflict(x.deliver("a/d", "beside")))
	x.expectFiles("files/north/ab", "other", "files/north/a/b/c", "below", "files/north/a/d", "beside", "versions/*/a", "file")
	x.upload(markConflict(x.deliver("a", "again")))
	x.expectFiles("files/north/ab", "other", "files/north/a", "again", "versions/*/a", "file", "versions/*/a/b/c", "below", "versions/*/a/d", "beside")
}

func testChangedFile(x *remoteTest) {
	x.upload(x.deliver("a", "intact"))
	for _, content := range []string{"small", generateContent(2, 11<<20)} {
		for _, changed := range []string{content[:len(content)-1] + "~", content[1:]} {
			file := x.deliver("a", content)
			requireSuccess(x.T, os.WriteFile(file.Destination, []byte(changed), 0o600))
			if err := x.uploader.UploadFile(x.Context(), file, false); !errors.Is(err, upload.ErrNotIntact) {
				x.Errorf("the upload of %d changed bytes returned %v, expected ErrNotIntact", len(changed), err)
			}
		}
	}
	x.expectFiles("files/north/a", "intact")
}

func testGrowingFile(x *remoteTest) {
	for _, content := range []string{"1", generateContent(3, 9<<20)} {
		file := x.deliver("day", content)
		file.SHA256 = [sha256.Size]byte{}
		requireSuccess(x.T, os.WriteFile(file.Destination, []byte(content+"later"), 0o600))
		requireSuccess(x.T, x.uploader.UploadGrowing(x.Context(), file))
		x.expectFiles("growing/north/day", content)
	}
	requireSuccess(x.T, x.uploader.UploadFile(x.Context(), x.deliver("day", "final"), true))
	requireSuccess(x.T, x.uploader.UploadFile(x.Context(), x.deliver("never grown", "x"), true))
	x.expectFiles("files/north/day", "final", "files/north/never grown", "x")
}

func testOutage(x *remoteTest) {
	const sizeBytes = 60 << 20
	content := generateContent(4, sizeBytes)
	file := x.deliver("large", content)
	// The proxy lets about three parts pass, and cuts the link once the base has recorded them.
	var cutOnce sync.Once
	x.proxy.Intercept(func(_ []byte, sentBytes int64) {
		if sentBytes > 20<<20 && x.uploader.GetTotals().SentBytes >= 15<<20 {
			cutOnce.Do(func() { x.proxy.SetDown(true) })
		}
		for deadline := time.Now().Add(20 * time.Millisecond); sentBytes > 40<<20 && x.uploader.GetTotals().SentBytes < 15<<20 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	})
	if err := x.uploader.UploadFile(x.Context(), file, false); !errors.Is(err, upload.ErrUnavailable) {
		x.Fatalf("the upload through an outage returned %v, expected ErrUnavailable", err)
	}
	recordedBytes := x.uploader.GetTotals().SentBytes
	if _, isExposed := x.ReadFiles()["files/north/large"]; isExposed || x.uploader.CheckRemote(x.Context()) == nil {
		x.Fatalf("during the outage the file is exposed (%t), or the remote counts as available", isExposed)
	}
	x.proxy.Intercept(nil)
	x.proxy.SetDown(false)
	earlierBytes := x.proxy.CountSentBytes()
	x.uploader = x.startUploader(func() error { return nil })
	x.upload(file)
	if resentBytes := x.proxy.CountSentBytes() - earlierBytes; resentBytes > sizeBytes-recordedBytes+1<<20 {
		x.Errorf("the next process has sent %d of %d bytes, although %d had arrived", resentBytes, sizeBytes, recordedBytes)
	}
	x.expectFiles("files/north/large", content)
	if records, err := os.ReadDir(filepath.Join(x.directory, "parts")); len(records) > 0 || err != nil {
		x.Errorf("the base keeps the progress %v (error %v), expected none", records, err)
	}
}

func testCutSmallFile(x *remoteTest) {
	content := generateContent(5, 6<<20)
	file := x.deliver("log", content)
	x.upload(x.deliver("log", "old"))
	x.proxy.Intercept(func(_ []byte, sentBytes int64) {
		if sentBytes > 3<<20 {
			x.proxy.SetDown(true)
		}
	})
	if err := x.uploader.UploadFile(x.Context(), file, false); !errors.Is(err, upload.ErrUnavailable) || x.ReadFiles()["files/north/log"] != "old" {
		x.Fatalf("the cut upload returned %v, expected ErrUnavailable and an unchanged file", err)
	}
	x.proxy.Intercept(nil)
	x.proxy.SetDown(false)
	x.upload(file)
	x.expectFiles("files/north/log", content, "versions/*/log", "old")
}

// testDeposedLeader pauses a leader just after its last confirmation. Its successor restores the content that it saw.
func testDeposedLeader(x *remoteTest) {
	first, second, third := x.deliver("log", "A"), x.deliver("log", "B"), x.deliver("log", "A")
	var isArmed, isDeposed atomic.Bool
	deposed := x.startUploader(func() error {
		if isDeposed.Load() {
			return errors.New("deposed")
		}
		if isArmed.Load() {
			isDeposed.Store(true)
			x.upload(second, third)
		}
		return nil
	})
	requireSuccess(x.T, deposed.UploadFile(x.Context(), first, false))
	isArmed.Store(true)
	for range 2 {
		if err := deposed.UploadFile(x.Context(), second, false); err == nil || !isDeposed.Load() {
			x.Fatalf("the deposed leader's upload returned %v, expected an error", err)
		}
	}
	files := x.ReadFiles()
	if files["files/north/log"] != "A" || !slices.Contains(slices.Collect(maps.Values(files)), "B") {
		x.Errorf("the remote has %q, expected A as the newest version and a backup of B", files)
	}
}

func testDamageInTransit(x *remoteTest) {
	for _, content := range []string{strings.Repeat("small ", 10), strings.Repeat("large ", 2<<20)} {
		file, word := x.deliver(content[:5], content), []byte(content[:12])
		var damageCount atomic.Int32
		x.proxy.Intercept(func(data []byte, _ int64) {
			if index := bytes.Index(data, word); index >= 0 {
				data[index] ^= 1
				damageCount.Add(1)
			}
		})
		if x.Directory != "" { // SSH protects the transit, so the server's disk does the damage.
			x.proxy.Intercept(func([]byte, int64) {
				paths, _ := filepath.Glob(strings.ReplaceAll(x.Directory, "$", `\$`) + "/partial/*/*00000001-*")
				for _, path := range paths {
					if partial, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
						_, _ = partial.WriteAt([]byte("~"), 1)
						_ = partial.Close()
						damageCount.Add(1)
					}
				}
			})
		}
		if strings.Contains(x.Name(), "without_a_shell") {
			x.Skip("the server computes no checksum")
		}
		if err := x.uploader.UploadFile(x.Context(), file, false); err == nil || errors.Is(err, upload.ErrUnavailable) || damageCount.Load() == 0 {
			x.Fatalf("after %d damages the upload returned %v, expected a failure of that file", damageCount.Load(), err)
		}
		if _, isExposed := x.ReadFiles()["files/north/"+file.Path]; isExposed {
			x.Fatalf("the damaged file %q is exposed", file.Path)
		}
		x.proxy.Intercept(nil)
		if x.upload(file); x.ReadFiles()["files/north/"+file.Path] != content {
			x.Errorf("the repeated upload of %q has another content", file.Path)
		}
	}
}

// testOtherBase lets a base continue after its replacement has uploaded a version that it has never seen.
func testOtherBase(x *remoteTest) {
	older, newer, replaced := x.deliver("log", "older"), x.deliver("log", "newer"), x.uploader
	older.IsDelivered = func(id manifest.FileID) bool { return id == older.ID }
	x.upload(x.deliver("before", "1"))
	x.restoredAt = time.Unix(1_800_000_000, 0)
	x.uploader = x.startUploader(func() error { return nil })
	x.upload(newer)
	err := replaced.UploadFile(x.Context(), older, false)
	requireSuccess(x.T, replaced.UploadFile(x.Context(), x.deliver("after", "2"), false))
	expected := []string{"files/north/log", "newer", "files/north/before", "1", "files/north/after", "2"}
	if x.Directory == "" {
		requireSuccess(x.T, err)
		expected = append(expected, "versions/late/north/*-log", "older")
	} else if err == nil || !strings.Contains(err.Error(), "a restored copy") {
		x.Errorf("the upload of the older version returned %v, expected a refusal", err)
	}
	x.expectFiles(expected...)
}

func testConcurrency(x *remoteTest) {
	var expected []string
	var group sync.WaitGroup
	for index := range 100 {
		path := fmt.Sprintf("%d/%d/%d", index%2, index%7, index)
		file := x.deliver(path, path)
		expected = append(expected, "files/north/"+path, path)
		group.Go(func() {
			if err := x.uploader.UploadFile(x.Context(), file, false); err != nil {
				x.Error(err)
			}
		})
	}
	group.Wait()
	x.expectFiles(expected...)
}
