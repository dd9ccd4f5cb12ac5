package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/compression/jpeg/jpegtest"
	"courier/internal/format/manifest"
	"courier/internal/station/store/effort"
)

var testPhoto = jpegtest.GeneratePhoto(rand.New(rand.NewPCG(1, 2)), 160, 120)

func newRecodingFixture(t *testing.T, conditions *RecodingConditions) *fixture {
	f := newFixture(t)
	f.options.Now = time.Now
	f.options.GetRecodingConditions = func() RecodingConditions { return *conditions }
	return f
}

func (f *fixture) isRecoded(id manifest.FileID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sources.Get(id).secret.Encoding.RecodedChunkCount > 0
}

// exhaustBudget uses the share of compression that applies under links.
func (s *Station) exhaustBudget(links effort.Links) {
	for isAllowed := true; isAllowed; {
		_, isAllowed = s.budget.Spend(effort.Fast, 10_000, links, true)
	}
}

func TestRecodingFallsBackAndResumes(t *testing.T) {
	burst, overload := &effort.Links{}, &effort.Links{IsConnected: true, ContactAge: time.Hour}
	for name, test := range map[string]struct {
		contactAge, idleTime time.Duration // a contactAge of 0 means no contact
		load                 *effort.Links
		slowestRate          float64
		priority             manifest.Priority
		expected             bool
	}{
		"burst":                   {load: burst, expected: true},
		"overload":                {load: overload},
		"after an overload":       {load: overload, idleTime: 3 * time.Minute, expected: true},
		"one photo, new relay":    {contactAge: time.Second, expected: true},
		"burst, new relay":        {contactAge: 10 * time.Second, load: burst},
		"burst, slow leg":         {contactAge: 10 * time.Second, load: burst, slowestRate: 1e5, expected: true},
		"burst, parked relay":     {contactAge: time.Hour, load: burst, expected: true},
		"overload, parked relay":  {contactAge: time.Hour, load: overload},
		"urgent":                  {priority: manifest.PriorityUrgent, expected: true},
		"urgent during a contact": {contactAge: time.Hour, priority: manifest.PriorityUrgent},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newRecodingFixture(t, &RecodingConditions{IsBaseCapable: true, IsConnected: test.contactAge > 0, SlowestRate: test.slowestRate})
			f.NoteContactStart()
			time.Sleep(test.contactAge)
			if test.load != nil {
				f.exhaustBudget(*test.load)
			}
			time.Sleep(test.idleTime)
			request := newRequest("a")
			request.Priority = test.priority
			requireNoError(t, writeSource(f.memory, "a", testPhoto))
			result := f.acceptRequest(request)
			if f.isRecoded(result.ID) != test.expected {
				t.Errorf("%s: recoded = %t, expected %t", name, f.isRecoded(result.ID), test.expected)
			}
			requireNoError(t, checkRebuild(f.Station, result.ID, 1, testPhoto))
		})
	}
}

func TestLostPhotoKeepsItsIDUnderOtherConditions(t *testing.T) {
	for _, wasRecoded := range []bool{false, true} {
		t.Run(fmt.Sprint("recoded: ", wasRecoded), func(t *testing.T) {
			f := newRecodingFixture(t, &RecodingConditions{IsBaseCapable: wasRecoded})
			lost := f.acceptContent("a", testPhoto)
			paths, _ := f.listPayloadFiles(spoolSuffix)
			requireNoError(t, f.memory.Remove(paths[0]))
			f.restartStation()
			f.options.GetRecodingConditions = func() RecodingConditions { return RecodingConditions{IsBaseCapable: !wasRecoded} }
			if restored := f.acceptRequest(newRequest("a")); restored.ID != lost.ID || f.isRecoded(lost.ID) != wasRecoded {
				t.Errorf("the ID went from %s to %s, recoded = %t", lost.ID, restored.ID, f.isRecoded(restored.ID))
			}
			requireNoError(t, checkRebuild(f.Station, lost.ID, 1, testPhoto))
		})
	}
}

// acceptOutdatedPhoto returns a photo with the light model, whose base has since returned to release 0.4.0.
func acceptOutdatedPhoto(t *testing.T) (f *fixture, original *File, photo []byte) {
	f, conditions, id, photo := acceptLightPhoto(t)
	conditions.MayUseLightModel = false
	original, err := f.GetFile(id)
	requireNoError(t, err)
	return f, original, photo
}

func TestReissueStoresOneCopyDespiteARestartAndAFullQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, original, photo := acceptOutdatedPhoto(t)
		f.options.QuotaBytes = int64(len(photo))
		f.options.Now = func() time.Time { return time.Now().Add(time.Hour) }
		selectNone, selectAll := func(manifest.FileID) bool { return false }, func(manifest.FileID) bool { return true }
		for _, news := range []News{{IsDelivered: selectAll, IsGivenUp: selectNone}, {IsDelivered: selectNone, IsGivenUp: selectAll}} {
			if review := f.ReissueLight(t.Context(), news); len(review.Expired) > 0 || f.GetStatistics().Pending.FileCount != 1 {
				t.Fatalf("review = %+v, expected no copy of a settled file", review)
			}
		}
		for range 2 {
			if review := f.ReissueLight(t.Context(), News{IsDelivered: selectNone, IsGivenUp: selectNone, IsSpreading: func(manifest.Header) bool { return true }}); !slices.Equal(review.Expired, []manifest.FileID{original.PayloadID}) || review.HasWorkLeft {
				t.Fatalf("review = %+v, expected only the expiry of %s", review, original.ID)
			}
			f.restartStation()
			f.options.QuotaBytes = int64(len(photo))
		}
		latest, err := f.GetLatest("a")
		requireNoError(t, err)
		if fileCount := f.GetStatistics().Pending.FileCount; fileCount != 2 || latest.ResendOf != original.ID || latest.AcceptedAt != original.AcceptedAt || !latest.ID.IsFile() || f.isRecoded(latest.ID) {
			t.Fatalf("%d files are pending, the latest is %+v; expected the original and a resend without recoding", fileCount, latest)
		}
		requireNoError(t, checkRebuild(f.Station, latest.ID, 1, photo))
	})
}

func TestReissueExpiresTheOriginalOnlyAfterTheCopyHasSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, original, _ := acceptOutdatedPhoto(t)
		selectNone := func(manifest.FileID) bool { return false }
		for _, isSpreading := range []bool{true, true, false} {
			news := News{IsDelivered: selectNone, IsGivenUp: selectNone, IsSpreading: func(header manifest.Header) bool { return isSpreading && header.ID != original.PayloadID }}
			review := f.ReissueLight(t.Context(), news)
			if fileCount := f.GetStatistics().Pending.FileCount; slices.Contains(review.Expired, original.PayloadID) == isSpreading || fileCount != 2 {
				t.Fatalf("isSpreading = %t: expired = %v with %d pending files, expected 2 files and an expiry only if isSpreading is false", isSpreading, review.Expired, fileCount)
			}
			f.restartStation()
		}
	})
}

func TestReissueExpiresTheOriginalOfADeliveredCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, original, _ := acceptOutdatedPhoto(t)
		news := News{IsDelivered: f.node.hasAck, IsGivenUp: func(manifest.FileID) bool { return false }, IsSpreading: func(manifest.Header) bool { return true }}
		f.ReissueLight(t.Context(), news)
		reissued, err := f.GetLatest("a")
		requireNoError(t, err)
		f.acknowledgeFiles(Result{File: *reissued})
		review := f.ReissueLight(t.Context(), news)
		if fileCount := f.GetStatistics().Pending.FileCount; !slices.Equal(review.Expired, []manifest.FileID{original.PayloadID}) || fileCount != 1 {
			t.Fatalf("expired = %v with %d pending files, expected the expiry of %s and no second copy", review.Expired, fileCount, original.ID)
		}
	})
}
