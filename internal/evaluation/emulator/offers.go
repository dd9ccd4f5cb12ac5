package emulator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strconv"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
)

const (
	// batchSeconds is how long a station without a contact collects offers for one request.
	batchSeconds = 300.0
	// A request's generated sources are on disk together, so its size is limited.
	maxBatchBytes = 1 << 30
	maxBatchFiles = 1024
)

// offer is a file that a station has not accepted yet.
type offer struct {
	scenario.File
	fileIndex  int
	sourcePath string // empty until the first attempt
	isAccepted bool
}

// offerQueue holds a station's offers, each list oldest first.
type offerQueue struct {
	future       []*offer
	refused      []*offer
	retrySeconds float64
	// fullBytes is the station's usage when it last refused a retry for its quota, or 0. Until the
	// usage falls below it, another retry would only generate content to have it refused.
	fullBytes int64
}

func newOfferQueue(files []scenario.File, stationIndex int) offerQueue {
	queue := offerQueue{retrySeconds: math.Inf(1)}
	for index := range files {
		if file := &files[index]; file.Station == stationIndex && file.GrowthSeconds == 0 {
			queue.future = append(queue.future, &offer{File: *file, fileIndex: index})
		}
	}
	return queue
}

// getNextSeconds returns the time of the next offer or retry, or +Inf.
func (q *offerQueue) getNextSeconds() float64 {
	if len(q.future) == 0 {
		return q.retrySeconds
	}
	return min(q.retrySeconds, q.future[0].TimeSeconds)
}

// getNextBatchSeconds returns when a node that collects offers for windowSeconds next makes some, or +Inf. A batch is
// offered at the time of its last file.
func (q *offerQueue) getNextBatchSeconds(windowSeconds float64) float64 {
	if len(q.future) == 0 {
		return q.retrySeconds
	}
	return min(q.retrySeconds, q.future[q.countDue(q.future[0].TimeSeconds+windowSeconds)-1].TimeSeconds)
}

// countDue returns how many of the future offers are due by seconds.
func (q *offerQueue) countDue(seconds float64) int {
	return sort.Search(len(q.future), func(i int) bool { return q.future[i].TimeSeconds > seconds })
}

// offerDueFiles retries the refused files if that is due, and then offers the new ones. After an error, those that
// are not accepted count as refused.
func (n *node) offerDueFiles(ctx context.Context) (err error) {
	queue := &n.offers
	if queue.retrySeconds <= n.nowSeconds {
		queue.retrySeconds = math.Inf(1)
		err = n.retryRefusedFiles(ctx)
	}
	due := queue.future[:queue.countDue(n.nowSeconds)]
	// With a speed, time passes meanwhile. So one call offers one batch, and generates nothing for a full station.
	isDeferred := n.emulation.Speed > 0 && len(queue.refused) > 0
	if n.emulation.Speed > 0 && !isDeferred {
		due = due[:countBatchFiles(due)]
	}
	queue.future = queue.future[len(due):]
	if n.isUp() && !isDeferred && err == nil {
		err = n.sendOffers(ctx, due)
	}
	queue.refused = append(queue.refused, removeAccepted(due)...)
	if len(queue.refused) > 0 {
		queue.retrySeconds = min(queue.retrySeconds, n.nowSeconds+scenario.RetryIntervalSeconds)
	}
	return err
}

func removeAccepted(offers []*offer) []*offer {
	return slices.DeleteFunc(offers, func(o *offer) bool { return o.isAccepted })
}

// retryRefusedFiles offers, oldest first, the refused files that the station's free quota can hold.
func (n *node) retryRefusedFiles(ctx context.Context) error {
	if !n.isUp() || n.faults.fullDiskCount > 0 {
		return nil
	}
	queue := &n.offers
	status, err := n.getLocalStatus(ctx)
	if err != nil || (queue.fullBytes > 0 && status.UsedBytes >= queue.fullBytes) {
		return err
	}
	var fitting []*offer
	freeBytes := status.QuotaBytes - status.UsedBytes
	for _, refused := range queue.refused {
		if payloadBytes := scenario.ScaleBytes(refused.SizeBytes, 1/max(refused.CompressionRatio, 1)); payloadBytes <= freeBytes {
			fitting = append(fitting, refused)
			freeBytes -= payloadBytes
		}
	}
	err = n.sendOffers(ctx, fitting)
	queue.refused, queue.fullBytes = removeAccepted(queue.refused), 0
	if err == nil && len(removeAccepted(fitting)) > 0 {
		status, err = n.getLocalStatus(ctx)
		queue.fullBytes = status.UsedBytes
	}
	return err
}

// sendOffers offers files in order, in batches, and marks those that the station accepts.
func (n *node) sendOffers(ctx context.Context, offers []*offer) error {
	for len(offers) > 0 {
		fileCount := countBatchFiles(offers)
		if err := n.sendBatch(ctx, offers[:fileCount]); err != nil {
			return err
		}
		offers = offers[fileCount:]
	}
	return nil
}

// countBatchFiles returns how many of offers form the next batch.
func countBatchFiles(offers []*offer) (fileCount int) {
	for batchBytes := int64(0); fileCount < min(len(offers), maxBatchFiles) && batchBytes < maxBatchBytes; fileCount++ {
		batchBytes += offers[fileCount].SizeBytes
	}
	return fileCount
}

func (n *node) sendBatch(ctx context.Context, batch []*offer) error {
	directory := filepath.Join(n.emulation.getOffersDirectory(), n.Name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	type requestKey struct {
		priority      scenario.Priority
		lossTolerance int
	}
	requests := map[requestKey][]*offer{}
	var preparations, sends errgroup.Group
	preparations.SetLimit(runtime.GOMAXPROCS(0))
	for _, next := range batch {
		key := requestKey{next.Priority, next.LossTolerance}
		requests[key] = append(requests[key], next)
		preparations.Go(func() error { return n.prepareSource(next, directory) })
	}
	if err := preparations.Wait(); err != nil {
		return fmt.Errorf("prepare an offer to %s: %w", n.Name, err)
	}
	for _, offers := range requests {
		sends.Go(func() error { return n.wrapError("send files", n.sendRequest(ctx, offers)) })
	}
	return errors.Join(sends.Wait(), os.RemoveAll(directory))
}

// prepareSource provides the file at o.sourcePath, generating it in directory if necessary.
func (n *node) prepareSource(o *offer, directory string) (err error) {
	e := n.emulation
	isFirstAttempt, outputPath := o.sourcePath == "", audit.GetOutputPath(e.Scenario, o.fileIndex)
	var offered audit.File
	if e.SourceDirectory == "" {
		o.sourcePath = filepath.Join(directory, strconv.Itoa(o.fileIndex))
		offered, err = e.content.generateFile(o.sourcePath, outputPath, o.File)
	} else if isFirstAttempt {
		o.sourcePath = filepath.Join(e.SourceDirectory, filepath.FromSlash(o.Path))
		offered, err = describeFile(o.sourcePath, outputPath)
	}
	if isFirstAttempt && err == nil {
		n.recordEvent(audit.Event{Offered: &offered})
	}
	return err
}

// sendRequest offers files of one priority and loss tolerance, and records the station's answers.
func (n *node) sendRequest(ctx context.Context, offers []*offer) error {
	request := api.SendRequest{
		SendOptions: api.SendOptions{Priority: string(offers[0].Priority), LossTolerance: &offers[0].LossTolerance},
	}
	for _, o := range offers {
		request.Sources = append(request.Sources, api.Source{SourcePath: api.Path(o.sourcePath), Path: api.Path(o.Path)})
	}
	return n.client.SendFiles(ctx, request, func(event api.SendEvent) error {
		o := offers[event.Index]
		outputPath := audit.GetOutputPath(n.emulation.Scenario, o.fileIndex)
		switch {
		case event.File != nil:
			o.isAccepted = true
			n.recordAcceptance(outputPath, *event.File)
		case event.Error == nil: // The event reports progress.
		case errors.Is(event.Error, api.ErrQuotaExceeded) || n.faults.fullDiskCount > 0:
			n.recordEvent(audit.Event{Refused: &audit.Refusal{Path: outputPath, Reason: event.Error.Message}})
		default:
			return fmt.Errorf("offer %q: %w", o.Path, event.Error)
		}
		return nil
	})
}

func (n *node) recordAcceptance(outputPath string, file api.File) {
	n.recordEvent(audit.Event{Accepted: &audit.File{Path: outputPath, ID: file.ID, SizeBytes: file.SizeBytes, SHA256: file.SHA256}})
	n.followAck(file.ID)
}
