package production

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

var (
	errLinkCut    = errors.New("link cut")
	errUnreadable = errors.New("unreadable")
)

// echoSigner returns the signed message, which ends with the digest.
type echoSigner struct{}

func (echoSigner) Sign(message []byte) []byte { return message }

// testPayload has runs like a spool file, and counts what a hard disk would do.
type testPayload struct {
	header   manifest.Header
	content  []byte
	runBytes int
	// failureOffset, if not zero, is a byte that cannot be read.
	failureOffset int64

	mutex                 sync.Mutex
	headOffset, readBytes int64
	seekCount             int
}

func newTestPayload(sizeBytes int, k uint8, blockBytes uint32, runBytes int) *testPayload {
	p := &testPayload{content: make([]byte, sizeBytes), runBytes: runBytes}
	p.header = manifest.Header{ID: manifest.FileID{Sequence: uint32(sizeBytes)}, SizeBytes: int64(sizeBytes), K: k, BlockBytes: blockBytes}
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(p.content)
	return p
}

func (p *testPayload) ReadBytes(scratch []byte, offset int64, length int) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureOffset != 0 && offset <= p.failureOffset && p.failureOffset < offset+int64(length) {
		return nil, errUnreadable
	}
	if offset != p.headOffset && length > 0 {
		p.seekCount++
	}
	p.headOffset, p.readBytes = offset+int64(length), p.readBytes+int64(length)
	start := int(offset % spool.PageBytes)
	return append(scratch[start:start], p.content[offset:][:length]...), nil
}

func (p *testPayload) ChooseReadLength(offset int64, maxLength int) int {
	return min(maxLength, p.runBytes-int(offset%int64(p.runBytes)))
}

func (p *testPayload) Close() error { return nil }

// computeSealedBlock is the definition of a block, without any of the producer's code.
func (p *testPayload) computeSealedBlock(index uint8, stripe int) []byte {
	dataBlocks, block := make([][]byte, p.header.K), make([]byte, p.header.BlockSize(stripe))
	for i := range p.header.K {
		dataBlocks[i] = make([]byte, len(block))
		copy(dataBlocks[i], p.content[min(p.header.BlockOffset(i, stripe), p.header.SizeBytes):])
	}
	encoder, _ := erasure.NewEncoder(int(p.header.K), []uint8{index})
	cipher, _ := piece.NewCipher(p.header.Cipher, [manifest.KeyBytes]byte{})
	if err := encoder.Apply(dataBlocks, [][]byte{block}); err != nil {
		panic(err)
	}
	return cipher.Seal(nil, index, stripe, block)
}

// checkingWriter compares one range with its definition.
type checkingWriter struct {
	payload *testPayload
	next    piece.Range
	// beforeBlock, if not nil, may delay or refuse a block.
	beforeBlock func() error
}

func (w *checkingWriter) WriteBlock(sealed []byte) error {
	if w.beforeBlock != nil {
		if err := w.beforeBlock(); err != nil {
			return err
		}
	}
	if !bytes.Equal(sealed, w.payload.computeSealedBlock(w.next.Index, w.next.FirstStripe)) {
		return fmt.Errorf("block %+v differs from its definition", w.next)
	}
	w.next.FirstStripe++
	return nil
}

func (w *checkingWriter) Finish([]byte) error {
	if w.next.FirstStripe != w.payload.header.StripeCount() {
		return fmt.Errorf("the piece ends at %+v", w.next)
	}
	return nil
}

func (w *checkingWriter) Abort() {}

func newTestProducer(t *testing.T, roomBytes int64, payloads ...*testPayload) *Producer {
	fileSystem := vfs.NewMemory()
	if err := vfs.MkdirAllSynced(fileSystem, "/cache", 0o700); err != nil {
		t.Fatal(err)
	}
	var producer *Producer
	producer = New(Options{
		FS: fileSystem, StateDirectory: "/", CacheDirectory: "/cache", Logger: slog.New(slog.DiscardHandler), Signer: echoSigner{},
		Memory:           OpenMemory(buffer.NewBudget(1 << 30)),
		OpenPayload:      func(manifest.FileID) (Payload, error) { return payloads[0], nil },
		MeasureCacheRoom: func() int64 { return roomBytes - producer.GetCacheBytes() },
	})
	for _, payload := range payloads {
		producer.AddPayload(payload.header)
	}
	t.Cleanup(func() {
		producer.Close()
		producer.EvictCache(producer.GetCacheBytes())
		if !producer.passes.passMemory.TryAcquire(passMemoryBytes) || !producer.passes.stripeMemory.TryAcquire(stripeMemoryBytes) {
			t.Error("the memory of a pass is still reserved")
		}
		entries, _ := fileSystem.ReadDir("/cache")
		if c := &producer.cache; len(entries) > 0 || c.memoryBytes != 0 || c.transientBytes != 0 || producer.spans.usedBytes != 0 {
			t.Errorf("%d files, %d bytes of pieces, %d transient bytes and %d bytes of spans remain, expected none",
				len(entries), c.memoryBytes, c.transientBytes, producer.spans.usedBytes)
		}
	})
	return producer
}

func listRanges(firstIndex, count int) (ranges []piece.Range) {
	for index := range count {
		ranges = append(ranges, piece.Range{Index: uint8(firstIndex + index)})
	}
	return ranges
}

func checkRanges(producer *Producer, payload *testPayload, ranges []piece.Range, beforeBlock func() error) error {
	var opened []piece.Range
	err := producer.ReadPieces(payload.header, [manifest.KeyBytes]byte{}, payload, ranges, func(r piece.Range) piece.Writer {
		opened = append(opened, r)
		return &checkingWriter{payload, r, beforeBlock}
	})
	if err == nil && !slices.Equal(opened, ranges) {
		return fmt.Errorf("the ranges %v were written, expected %v", opened, ranges)
	}
	return err
}

func discardRanges(t *testing.T, producer *Producer, payload *testPayload, ranges []piece.Range) {
	t.Helper()
	err := producer.ReadPieces(payload.header, [manifest.KeyBytes]byte{}, payload, ranges, func(piece.Range) piece.Writer { return piece.DiscardWriter{} })
	if err != nil {
		t.Error(err)
	}
}

func TestConcurrentCutAndResumedRequestsGetTheDefinedBlocks(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		payload := newTestPayload(random.IntN(1<<random.IntN(17)), uint8(1+random.IntN(16)), 64<<random.IntN(5), 1+random.IntN(5000))
		producer := newTestProducer(t, random.Int64N(2*payload.header.SizeBytes+1), payload)
		occupiedBytes := cacheMemoryBytes - random.Int64N(payload.header.SizeBytes+1)
		producer.cache.memoryBytes += occupiedBytes
		var requests sync.WaitGroup
		requests.Go(func() { producer.PrefillCache(t.Context()) })
		for range 4 {
			ranges, remainingCount := listRanges(random.IntN(24), 1+random.IntN(20)), random.IntN(30*payload.header.StripeCount())
			for range 2 {
				i, j := random.IntN(len(ranges)), random.IntN(len(ranges))
				ranges[i], ranges[j] = ranges[j], ranges[i]
				ranges[i].FirstStripe = random.IntN(payload.header.StripeCount())
			}
			requests.Go(func() {
				err := checkRanges(producer, payload, ranges, func() error {
					if remainingCount--; remainingCount%50 == 0 {
						producer.EvictCache(1)
					}
					if remainingCount < 0 {
						return errLinkCut
					}
					return nil
				})
				if err != nil && !errors.Is(err, errLinkCut) {
					t.Errorf("seed %d: %v", seed, err)
				}
			})
		}
		requests.Wait()
		producer.cache.memoryBytes -= occupiedBytes
	}
}

func TestPayloadIsReadOnceInLongRuns(t *testing.T) {
	const k = 4
	for name, test := range map[string]struct {
		sizeBytes, firstIndex, maxSeekCount int
	}{
		"data":                    {40_000_000, 0, 0},
		"parity from one window":  {18_000_000, k, 0},
		"parity from a long pass": {40_000_000, k, 40_000_000/maxRunBytes + k},
	} {
		t.Run(name, func(t *testing.T) {
			payload := newTestPayload(test.sizeBytes, k, manifest.DefaultBlockBytes, spool.SegmentDataBytes)
			if err := checkRanges(newTestProducer(t, 1<<30, payload), payload, listRanges(test.firstIndex, k), nil); err != nil {
				t.Fatal(err)
			}
			if payload.readBytes != int64(test.sizeBytes) || payload.seekCount > test.maxSeekCount {
				t.Errorf("%d bytes were read with %d seeks, expected %d with at most %d", payload.readBytes, payload.seekCount, test.sizeBytes, test.maxSeekCount)
			}
		})
	}
}

func TestWaitingRequestsShareThePassForTheirFirstPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payload := newTestPayload(100_000, 4, 1024, 5000)
		producer := newTestProducer(t, 1<<30, payload)
		if err := producer.passes.passMemory.Acquire(context.Background(), passMemoryBytes); err != nil {
			t.Fatal(err)
		}
		var requests sync.WaitGroup
		for i := range 3 {
			requests.Go(func() { discardRanges(t, producer, payload, listRanges(4+16*i, 1)) })
		}
		synctest.Wait()
		producer.passes.passMemory.Release(passMemoryBytes)
		requests.Wait()
		if payload.readBytes != payload.header.SizeBytes {
			t.Errorf("3 requests read %d bytes, expected %d", payload.readBytes, payload.header.SizeBytes)
		}
	})
}

func TestPassShrinksToTheMemoryThatOtherWorkLeaves(t *testing.T) {
	payload := newTestPayload(18_000_000, 4, manifest.DefaultBlockBytes, spool.SegmentDataBytes)
	producer, budget := newTestProducer(t, 1<<30, payload), buffer.NewBudget(100<<20)
	producer.passes = newPassResources(OpenMemory(budget))
	budget.OpenAccount(0, 1<<30).Charge(90 << 20)
	stripeCount, release, err := producer.passes.reservePass(t.Context(), payload.header, maxPassStripeCount)
	if err != nil || stripeCount != 6 {
		t.Fatalf("a pass has %d stripes of 1 MiB beside its run, error %v; expected 6 in 10 MiB", stripeCount, err)
	}
	release()
	if err := checkRanges(producer, payload, listRanges(4, 4), nil); err != nil {
		t.Error(err)
	}
}

func TestStalledLinksBoundMemoryAndBlockNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const contactCount = 60
		payload := newTestPayload(8_000_000, 2, manifest.DefaultBlockBytes, spool.SegmentDataBytes)
		producer, cut := newTestProducer(t, 1<<30, payload), make(chan struct{})
		var requests sync.WaitGroup
		for i := range contactCount {
			requests.Go(func() {
				_ = checkRanges(producer, payload, listRanges(2*(i%10/9), 2), func() error { <-cut; return errLinkCut })
			})
			synctest.Wait()
		}
		if limitBytes := maxTotalSpanBytes + contactCount*manifest.DefaultBlockBytes; producer.spans.usedBytes > limitBytes {
			t.Errorf("the spans have %d bytes, expected at most %d", producer.spans.usedBytes, limitBytes)
		}
		if err := checkRanges(producer, payload, listRanges(1, 3), nil); err != nil {
			t.Error(err)
		}
		close(cut)
		requests.Wait()
	})
}

func TestOnePassServesTheNextIndexesOfALargePayload(t *testing.T) {
	payload := newTestPayload(100_000, 4, 1024, 5000)
	producer := newTestProducer(t, 1<<30, payload)
	for index := 4; index < 12; index++ {
		if err := checkRanges(producer, payload, listRanges(index, 1), nil); err != nil {
			t.Fatal(err)
		}
	}
	if payload.readBytes != 2*payload.header.SizeBytes {
		t.Errorf("8 pieces read %d bytes, expected two passes of %d", payload.readBytes, payload.header.SizeBytes)
	}
}

type cutWriter struct {
	piece.DiscardWriter
	ctx context.Context
}

func (w cutWriter) Context() context.Context { return w.ctx }

func TestCutLinkEndsARequestBeforeItsFirstBlock(t *testing.T) {
	for _, index := range []uint8{0, 4} {
		payload := newTestPayload(100_000, 4, 1024, 5000)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		resumed := []piece.Range{{Index: index, FirstStripe: 20}}
		err := newTestProducer(t, 1<<30, payload).ReadPieces(payload.header, [manifest.KeyBytes]byte{}, payload, resumed, func(piece.Range) piece.Writer { return cutWriter{ctx: ctx} })
		if !errors.Is(err, context.Canceled) || payload.readBytes > 0 {
			t.Errorf("index %d: error %v after %d bytes were read, expected %v and none", index, err, payload.readBytes, context.Canceled)
		}
	}
}

func TestReadErrorEndsTheRequest(t *testing.T) {
	for _, firstIndex := range []int{0, 4} {
		payload := newTestPayload(100_000, 4, 1024, 5000)
		payload.failureOffset = 70_000
		if err := checkRanges(newTestProducer(t, 1<<30, payload), payload, listRanges(firstIndex, 4), nil); !errors.Is(err, errUnreadable) {
			t.Errorf("first index %d: error %v, expected %v", firstIndex, err, errUnreadable)
		}
	}
}

func TestWaitingReadPrecedesAllButOneQueuedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		producer := newTestProducer(t, 0, newTestPayload(1000, 1, 1024, 5000))
		var order []byte
		var users sync.WaitGroup
		for _, kind := range []byte("RWWWR") {
			useDisk := func() error { order = append(order, kind); time.Sleep(time.Millisecond); return nil }
			users.Go(func() {
				if kind == 'R' {
					_ = producer.disk.runRead(t.Context(), minExclusiveReadBytes, useDisk)
					return
				}
				defer producer.WaitForWriteTurn()()
				_ = useDisk()
			})
			synctest.Wait()
		}
		if users.Wait(); string(order) != "RWRWW" {
			t.Errorf("order = %s, expected RWRWW", order)
		}
	})
}
