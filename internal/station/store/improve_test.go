package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/compression/jpeg/jpegtest"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/effort"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// generateTable returns content that shrinks to about a tenth.
func generateTable(seed string, sizeBytes int) []byte {
	return slices.Concat(generateContent(seed, sizeBytes/10), make([]byte, sizeBytes-sizeBytes/10))
}

// newBurstFixture requires a synctest bubble, in which the budget stays exhausted until the test sleeps.
func newBurstFixture(t *testing.T, conditions *RecodingConditions) *fixture {
	f := newRecodingFixture(t, conditions)
	f.exhaustBudget(effort.Links{})
	return f
}

// startImprovements returns once they are idle or blocked.
func (f *fixture) startImprovements() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { f.RunImprovements(ctx) })
	synctest.Wait()
	return func() { cancel(); worker.Wait() }
}

// requirePayload checks the content of the payload that carries the version id, and returns its header.
func (f *fixture) requirePayload(id manifest.FileID, content []byte) manifest.Header {
	f.t.Helper()
	header := f.GetPayload(id).Header
	requireNoError(f.t, checkRebuild(f.Station, header.ID, 1, content))
	return header
}

func (f *fixture) reviewDeltas() []manifest.FileID {
	selectNone := func(manifest.FileID) bool { return false }
	return f.ReviewDeltas(f.t.Context(), News{IsDelivered: selectNone, IsUnusable: selectNone, IsGivenUp: selectNone}).Expired
}

func TestBurstIsStoredAsItIsAndImprovedUntilOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBurstFixture(t, &RecodingConditions{IsBaseCapable: true})
		contents := map[string][]byte{
			"small": generateTable("small", 300_000), "large": generateTable("large", 5_000_000),
			"offered": generateTable("offered", 300_000), "noise": generateContent("noise", 300_000),
		}
		ids := map[string]manifest.FileID{}
		for path, content := range contents {
			result := f.acceptContent(path, content)
			if ids[path] = result.ID; result.SavedBytes != 0 {
				t.Errorf("%s: acceptance saved %d bytes, expected 0", path, result.SavedBytes)
			}
		}
		f.requirePayload(ids["offered"], contents["offered"])
		f.startImprovements()()
		if _, sizeBytes := f.listPayloadFiles(spoolSuffix); sizeBytes > 1_500_000 {
			t.Errorf("the spool has %d bytes, expected the replaced payloads to be freed", sizeBytes)
		}
		for range 2 {
			for path, content := range contents {
				header, expectsNewID := f.requirePayload(ids[path], content), path == "small" || path == "large"
				if header.ID != ids[path] != expectsNewID || header.SizeBytes < int64(len(content)/5) != expectsNewID || f.node.hasSource(ids[path]) == expectsNewID {
					t.Errorf("%s: payload %+v of version %s, expected a smaller one in its place: %t", path, header, ids[path], expectsNewID)
				}
			}
			if expired := f.reviewDeltas(); len(expired) > 0 {
				t.Errorf("expired = %v, expected no expiry of payloads that no peer has", expired)
			}
			f.restartStation()
		}
	})
}

func TestPayloadOfAnEarlierRunIsImprovedOnlyIfNoPeerHasIt(t *testing.T) {
	for _, isUnoffered := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, content := newBurstFixture(t, &RecodingConditions{}), generateTable("a", 300_000)
			id := f.acceptContent("a", content).ID
			f.improvements.Pause()
			f.startImprovements()()
			f.restartStation()
			f.options.IsUnoffered = func(manifest.FileID) bool { return isUnoffered }
			f.startImprovements()()
			if header, expired := f.requirePayload(id, content), f.reviewDeltas(); header.ID.Epoch == f.epoch != isUnoffered || len(expired) > 0 {
				t.Errorf("isUnoffered = %t: %s travels as %s, and %v are expired", isUnoffered, id, header.ID, expired)
			}
		})
	}
}

func TestPayloadIsNotOfferedDuringTheCommitOfItsImprovement(t *testing.T) {
	for _, commitErr := range []error{nil, syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			f, content := newBurstFixture(t, &RecodingConditions{}), generateTable("a", 300_000)
			id := f.acceptContent("a", content).ID
			var offerErr error
			f.hook = func(op vfs.Op, path string) error {
				if op != vfs.OpRename || !strings.Contains(path, spoolSuffix) {
					return nil
				}
				_, offerErr = f.GetManifest(id)
				return commitErr
			}
			f.startImprovements()()
			if header := f.requirePayload(id, content); !errors.Is(offerErr, piece.ErrNotFound) || header.ID == id != (commitErr != nil) {
				t.Errorf("commit error %v: the offer gave %v, and %s travels as %s", commitErr, offerErr, id, header.ID)
			}
		})
	}
}

func TestPhotoIsRecodedOnceTheBaseIsKnown(t *testing.T) {
	photo := jpegtest.GeneratePhoto(rand.New(rand.NewPCG(1, 2)), 320, 240)
	archive := slices.Concat(photo, jpegtest.GeneratePhoto(rand.New(rand.NewPCG(3, 4)), 1280, 960), make([]byte, 20_000))
	synctest.Test(t, func(t *testing.T) {
		conditions := &RecodingConditions{}
		f := newBurstFixture(t, conditions)
		id := f.acceptContent("a", archive).ID
		f.startImprovements()()
		first := f.GetPayload(id).ID
		wasRecoded := f.isRecoded(first)
		conditions.IsBaseCapable = true
		f.startImprovements()()
		if second := f.requirePayload(id, archive).ID; first == id || wasRecoded || !f.isRecoded(second) {
			t.Errorf("%s of %d bytes travels as %s and then as %s, expected the fast methods and then recoding", id, len(archive), first, second)
		}
	})
}

// acceptLightPhoto returns a photo whose payload has the light model, because the base is too slow for the full one.
func acceptLightPhoto(t *testing.T) (f *fixture, conditions *RecodingConditions, id manifest.FileID, photo []byte) {
	photo = jpegtest.GeneratePhoto(rand.New(rand.NewPCG(3, 4)), 1280, 960)
	conditions = &RecodingConditions{IsBaseCapable: true, MayUseLightModel: true, BaseIntakeRate: 1e6, BaseDecodingRate: 1e6}
	f = newRecodingFixture(t, conditions)
	id = f.acceptContent("a", photo).ID
	f.startImprovements()()
	if encoding := f.getPayloadEncoding(id); !encoding.HasLightModel {
		t.Fatalf("the encoding is %+v, expected the light model", encoding)
	}
	return f, conditions, id, photo
}

func (f *fixture) getPayloadEncoding(id manifest.FileID) manifest.Encoding {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.findSource(id).secret.Encoding
}

func TestLightPhotoIsRefinedOnceTheBaseKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, conditions, id, photo := acceptLightPhoto(t)
		conditions.BaseIntakeRate = 0
		f.startImprovements()()
		if encoding := f.getPayloadEncoding(id); encoding.HasLightModel || encoding.RecodedChunkCount == 0 {
			t.Errorf("the encoding is %+v, expected the full model", encoding)
		}
		f.requirePayload(id, photo)
	})
}

func TestLightPhotoIsReissuedForADowngradedBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, conditions, id, photo := acceptLightPhoto(t)
		light := f.requirePayload(id, photo).ID
		conditions.MayUseLightModel = false
		selectNone := func(manifest.FileID) bool { return false }
		review := f.ReissueLight(t.Context(), News{IsDelivered: selectNone, IsGivenUp: selectNone, IsSpreading: func(manifest.Header) bool { return false }})
		copyCount := 0
		for _, src := range f.sources.All {
			if src.secret.ResendOf == id && !src.secret.Encoding.HasLightModel {
				requireNoError(t, checkRebuild(f.Station, src.ID, 1, photo))
				copyCount++
			}
		}
		if copyCount != 1 || !slices.Equal(review.Expired, []manifest.FileID{light}) {
			t.Errorf("%d copies, and %v are expired; expected one copy and the expiry of %s", copyCount, review.Expired, light)
		}
	})
}

func TestStationCompressesBeforeItRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBurstFixture(t, &RecodingConditions{})
		f.options.QuotaBytes = 2_000_000
		if result := f.acceptContent("first", generateTable("first", 900_000)); result.SavedBytes > 0 {
			t.Fatalf("%d bytes are saved in a burst, expected none", result.SavedBytes)
		}
		if result := f.acceptContent("second", generateTable("second", 900_000)); result.SavedBytes == 0 {
			t.Error("a file beyond half of the quota is not compressed at once")
		}
		time.AfterFunc(time.Minute, f.improvements.Pause())
		defer f.startImprovements()()
		f.acceptContent("third", generateContent("third", 1_500_000))
		requireNoError(t, writeSource(f.memory, "fourth", generateContent("fourth", 500_000)))
		if _, err := f.Accept(t.Context(), newRequest("fourth")); !errors.Is(err, piece.ErrQuotaExceeded) {
			t.Errorf("error %v with nothing left to improve, expected %v", err, piece.ErrQuotaExceeded)
		}
	})
}

func TestNewVersionPreemptsTheImprovementOfItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, content := newBurstFixture(t, &RecodingConditions{}), generateTable("a", 20_000_000)
		id := f.acceptContent("a", content).ID
		f.hook = func(op vfs.Op, path string) error {
			if op == vfs.OpRead && strings.HasSuffix(path, spoolSuffix) {
				time.Sleep(time.Second)
			}
			return nil
		}
		stop, start := f.startImprovements(), time.Now()
		f.acceptContent("a", []byte("later"))
		if elapsed := time.Since(start); elapsed > 5*time.Second {
			t.Errorf("the acceptance waited for %s, expected at most one chunk of the improvement", elapsed)
		}
		time.Sleep(time.Hour)
		stop()
		f.hook = nil
		if header := f.requirePayload(id, content); header.ID == id {
			t.Error("the improvement did not start again")
		}
	})
}

func TestImprovementKeepsTheFileUnderEveryFault(t *testing.T) {
	t.Parallel()
	content := generateTable("a", minDeferredBytes)
	vfstest.Run(t, func() vfstest.Trial {
		var trial faultTrial
		var id manifest.FileID
		payloads := map[manifest.FileID][]byte{}
		checkStation := func(s *Station) error {
			if id == (manifest.FileID{}) {
				return nil
			}
			carrier := s.GetPayload(id)
			if carrier == nil {
				return fmt.Errorf("accepted file %s is lost", id)
			}
			selectNone := func(manifest.FileID) bool { return false }
			if review := s.ReviewDeltas(context.Background(), News{IsDelivered: selectNone, IsUnusable: selectNone, IsGivenUp: selectNone}); len(review.Expired) > 0 {
				return fmt.Errorf("%v are expired, expected none", review.Expired)
			}
			payload, secret, err := rebuildPayload(s, carrier.ID, 1)
			if earlier, isKnown := payloads[carrier.ID]; err != nil || isKnown && !bytes.Equal(payload, earlier) {
				return errors.Join(fmt.Errorf("payload %s is unreadable or has changed", carrier.ID), err)
			}
			payloads[carrier.ID] = payload
			return checkPayload(payload, secret, content)
		}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(prepareDirectories(fileSystem), writeSource(fileSystem, "a", content))
			},
			Run: func(fileSystem vfs.FS) error {
				return trial.useStation(fileSystem, func(s *Station) error {
					s.options.GetRecodingConditions = func() RecodingConditions { return RecodingConditions{} }
					s.budget.Spend(effort.Fast, 1e9*int64(s.codec.CountCoders()), effort.Links{}, false) // 20 s of every coder
					result, err := s.Accept(context.Background(), newRequest("a"))
					if err != nil {
						return err
					}
					id = result.ID
					if _, err = s.improvePayload(context.Background(), effort.Entry{ID: id}, false); err == nil && s.GetPayload(id).ID == id {
						t.Error("the payload was not improved")
					}
					return errors.Join(err, s.Maintain(context.Background(), false), checkStation(s))
				})
			},
			Recover: func(fileSystem vfs.FS) error {
				return trial.useStation(fileSystem, func(*Station) error { return nil })
			},
			Check: func(fileSystem vfs.FS) error { return trial.useStation(fileSystem, checkStation) },
		}
	})
}
