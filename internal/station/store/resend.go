package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/ingest"
	"courier/internal/storage/vfs"
)

// ErrPending reports a call of [Station.Resend] before the ack or expiry of the file's version was processed.
var ErrPending = errors.New("the file is not settled")

// ErrUnknownFile reports a call of [Station.Resend] for a file of which the store has no record.
var ErrUnknownFile = errors.New("the file is unknown")

// encodeOrigin shortens a source path that ends in the delivered path, as most do, to the directory
// before it. Only a shortened origin ends in a slash.
func encodeOrigin(request Request) string {
	if directory, found := strings.CutSuffix(request.SourcePath, request.Path); found && strings.HasSuffix(directory, "/") {
		return directory
	}
	return request.SourcePath
}

// Resend accepts the version of a settled file again, under a new ID. It reads the kept copy, or else the source
// if that is unchanged, so a request can never obtain anything that was not sent before. It returns nil without
// an error if an earlier resend answers the request. It fails if that has expired, or if the path has a newer
// version and the file is not unarchived.
// precedesRestore is [Request.PrecedesRestore].
func (s *Station) Resend(ctx context.Context, id manifest.FileID, lossTolerance uint8, precedesRestore func(manifest.FileID) bool) (*File, error) {
	if s.hasManyResends() {
		return nil, piece.ErrQuotaExceeded
	}
	file, err := s.GetFile(id)
	switch {
	case err != nil:
		return nil, err
	case file == nil:
		return nil, ErrUnknownFile
	case !file.IsSettled():
		return nil, ErrPending
	}
	unlockPath, err := s.lockedPaths.Lock(ctx, file.Path)
	if err != nil {
		return nil, err
	}
	defer unlockPath()
	plan, err := s.planResend(file)
	if plan == nil {
		return nil, err
	}
	if err := s.checkDisplacement(plan); err != nil {
		return nil, err
	}
	plan.sparesCopies = s.hasRequestedCopy()
	if !s.hasQuotaForResend(file, plan) { // checked first, so that waiting for space reads nothing
		return nil, piece.ErrQuotaExceeded
	}
	request := Request{SourcePath: plan.GetSourcePath(), Path: file.Path, Priority: file.Priority, LossTolerance: lossTolerance, ResendOf: plan.ID}
	if plan.isUnarchived && plan.isNewest && precedesRestore(plan.latestPosition) { // The store may have lost a later version.
		in, err := s.openUnchangedSource(ctx, request, plan)
		plan.isNewest = err == nil
		if err == nil {
			in.File.Close()
		}
	}
	var src *source
	if plan.isUnarchived {
		src, err = s.resendFromCopy(ctx, request, plan)
	}
	if !plan.isUnarchived || plan.isNewest && isContentLost(err) {
		src, err = s.resendFromSource(ctx, request, plan)
	}
	if vfs.IsNoSpace(err) {
		s.producer.EvictCache(s.producer.GetCacheBytes())
		err = fmt.Errorf("disk %w: %w", piece.ErrQuotaExceeded, err)
	}
	if errors.Is(err, piece.ErrQuotaExceeded) { // The copies that were resent make room for the next call.
		s.collectLayers()
		_ = s.removeObsoleteSpools() // Maintain retries and reports a failure.
	}
	if err != nil {
		return nil, err
	}
	return new(src.describeFile()), nil
}

// hasManyResends reports whether the pending resends take all the memory that they may.
func (s *Station) hasManyResends() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.totals.resendCount >= s.members.bundling.Load().getMaxSourceCount()
}

func (s *Station) hasQuotaForResend(file *File, plan *resendPlan) bool {
	availableBytes := s.GetStatistics().AvailableBytes
	s.mutex.Lock()
	if kept := s.findSource(plan.ID); plan.isUnarchived && kept != nil && kept.loss == nil && !kept.secret.Delta.HasReference() {
		availableBytes = max(s.countAvailableBytes(manifest.PriorityNormal, s.totals.pendingBytes), 0) // resendInPlace needs no disk space.
	}
	s.mutex.Unlock()
	if file.GetPayloadBytes() > availableBytes {
		return false
	}
	if !plan.sparesCopies {
		return true
	}
	if s.mustWaitForResends() {
		s.collectLayers() // which frees the copies that were resent
	}
	return !s.mustWaitForResends()
}

// A resendPlan is the file that a resend repeats.
type resendPlan struct {
	File
	isNewest, isUnarchived bool
	// sparesCopies is set while the base asks for a kept copy. Otherwise a resend makes room like a new file.
	sparesCopies   bool
	latestPosition manifest.FileID // of the newest version in the store
}

// planResend returns nil if no resend is due. Several IDs can have one version, so it compares contents.
// The caller has locked the path.
func (s *Station) planResend(file *File) (*resendPlan, error) {
	if err := s.unbundleFile(file.ID); err != nil { // Its kept copy needs a source.
		return nil, err
	}
	plan := &resendPlan{File: *file, isNewest: true, isUnarchived: s.isUnarchived(file), latestPosition: file.GetPosition()}
	latest, err := s.GetLatest(file.Path)
	if err != nil {
		return nil, err
	} else if latest == nil || latest.ID == file.ID {
		return plan, nil
	}
	plan.latestPosition = latest.GetPosition()
	answers, err := s.listAnswers(plan, latest)
	switch {
	case !plan.isUnarchived && latest.ContentKey() != file.ContentKey() && latest.State != fleet.FileExpired:
		return nil, fmt.Errorf("%q has the newer version %s", file.Path, latest.ID)
	case err != nil || slices.ContainsFunc(answers, func(answer *File) bool { return answer.State != fleet.FileExpired }):
		return nil, err
	case len(answers) > 0:
		return nil, fmt.Errorf("file %s followed it and was expired at the station; request that one", answers[0].ID)
	case latest.ContentKey() != file.ContentKey() || plan.isUnarchived && latest.State == fleet.FileExpired:
		// Another ID of the version that is on its way may make the resend redundant.
		if copies, err := s.ListPendingCopies(file); err != nil || slices.ContainsFunc(copies, func(other *File) bool { return other.State != fleet.FileSourceLost }) {
			return nil, cmp.Or(err, ErrPending)
		}
		plan.isNewest = false
	case !latest.IsSettled():
		return nil, ErrPending
	case plan.isUnarchived: // The base archives only the file that the resend names.
		plan.Version = latest.Version
		plan.IsUnfinished = latest.IsUnfinished
	default:
		if err := s.unbundleFile(latest.ID); err != nil {
			return nil, err
		}
		plan.File = *latest
		plan.isUnarchived = s.isUnarchived(latest)
	}
	return plan, nil
}

// checkDisplacement clears plan.isNewest if a later file has an ancestor or a descendant of the path.
func (s *Station) checkDisplacement(plan *resendPlan) error {
	latest, err := s.GetLatest(plan.Path)
	if err != nil || !plan.isNewest {
		return err
	}
	displacing, err := s.ListDisplacing(cmp.Or(latest, &plan.File))
	plan.isNewest = len(displacing) == 0
	return err
}

// listAnswers returns files that answer the request for plan.File. It includes one that has not expired, if any.
func (s *Station) listAnswers(plan *resendPlan, latest *File) ([]*File, error) {
	isAnswer := func(other *File) bool {
		return other.ResendOf == plan.ID || !plan.isUnarchived && other.IsResend() && other.Version > plan.Version
	}
	if isAnswer(latest) && latest.State != fleet.FileExpired || !plan.isUnarchived && latest.ContentKey() != plan.ContentKey() {
		return []*File{latest}, nil
	}
	answers, err := s.ListPendingCopies(&plan.File)
	if err != nil {
		return nil, err
	}
	answers = slices.DeleteFunc(answers, func(other *File) bool { return !isAnswer(other) })
	if isAnswer(latest) { // ListCopies omits the expired files.
		answers = append(answers, latest)
	}
	copies, err := s.history.ListCopies(plan.ContentKey())
	for _, entry := range copies {
		if other := s.DescribeSettled(entry); isAnswer(other) {
			answers = append(answers, other)
		}
	}
	return answers, err
}

// resendFromCopy stores a resend that takes the place of the kept copy.
func (s *Station) resendFromCopy(ctx context.Context, request Request, plan *resendPlan) (*source, error) {
	s.mutex.Lock()
	resendID, wasResent := s.copies.resent[plan.ID]
	s.mutex.Unlock()
	if wasResent { // Its layers may remain for other versions.
		return nil, fmt.Errorf("its resend %s was expired at the station; request that one", resendID)
	}
	s.resendCount.Add(1)
	defer s.resendCount.Add(-1)
	src, err := s.resendFromSpool(ctx, &acceptance{isKeptCopy: true}, request, plan)
	if errors.Is(err, piece.ErrQuotaExceeded) || vfs.IsNoSpace(err) {
		src, err = s.resendInPlace(ctx, request, plan)
	}
	if err != nil {
		return nil, err
	}
	s.noteBorrowedSpace()
	s.mutex.Lock()
	s.copies.resent[plan.ID] = src.getFileID()
	s.deltas.revision++
	s.mutex.Unlock()
	return src, nil
}

// resendInPlace is for a disk that has no room for a second payload. The resend shares that of the kept copy, and only
// the index records it. If the index is lost, the spool file has the kept copy again.
func (s *Station) resendInPlace(ctx context.Context, request Request, plan *resendPlan) (*source, error) {
	s.mutex.Lock()
	kept := s.findSource(plan.ID)
	s.mutex.Unlock()
	if kept == nil || kept.secret.Delta.HasReference() { // A delta needs room for its whole content.
		return nil, fmt.Errorf("disk %w", piece.ErrQuotaExceeded)
	}
	reader, err := s.openSource(kept.ID)
	if err != nil {
		return nil, err
	}
	defer reader.content.Close()
	kept = reader.source
	var checksum manifest.ChecksumWriter
	_, err = verifyPayload(kept, contextReader{ctx, io.TeeReader(io.NewSectionReader(reader, 0, kept.SizeBytes), &checksum)})
	if errors.Is(err, errPayloadDamaged) {
		return nil, errContentDiffers
	} else if err != nil {
		return nil, err
	}
	a := &acceptance{Input: ingest.NewDerivedInput(ctx, request, reader, plan.SizeBytes, plan.ModTime)}
	a.prepareResend(plan)
	a.encoded.Encoding, a.encoded.PayloadBytes = kept.secret.Encoding, kept.SizeBytes
	header, secret := s.identifyFile(a, kept.secret.SHA256)
	header.K, header.BlockBytes = kept.K, kept.BlockBytes
	s.markSharedPayload(&secret, manifest.Encoding{ContentBytes: kept.SizeBytes, Checksum: uint32(checksum)})
	src := &source{Header: header, secret: secret, origin: kept.origin, spool: kept.spool, offset: kept.offset}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources.Get(kept.ID) != kept {
		return nil, ErrPending // It was moved or dropped meanwhile.
	}
	if s.totals.resendCount > 0 && s.disk.GetSpareBytes() < -s.getBorrowableBytes() {
		return nil, fmt.Errorf("disk %w", piece.ErrQuotaExceeded)
	}
	extended := *kept.spool
	extended.sources = append(slices.Clone(extended.sources), src)
	if err = s.index.CommitFile(extended.name, extended.describeDirectory()); err != nil {
		return nil, err
	}
	s.index.AddObsolete(len(kept.spool.sources))
	kept.spool.sources = extended.sources
	s.addSource(src)
	s.newestSources.addSources([]*source{src})
	return src, nil
}

// markSharedPayload makes secret a delta without a reference that has HasSuccessor. Only for that does release 0.3.0
// seal a manifest instead of reading it from the spool file. This release offers it without HasSuccessor.
func (s *Station) markSharedPayload(secret *manifest.Secret, plain manifest.Encoding) {
	if secret.Encoding = cmp.Or(secret.Encoding, plain); !secret.Encoding.IsZero() { // An empty file cannot be a delta.
		secret.Delta, secret.HasSuccessor = &manifest.Delta{Kind: manifest.DeltaVersion, Basis: s.issueBasisID()}, true
	}
}

func (s *Station) resendFromSpool(ctx context.Context, a *acceptance, request Request, plan *resendPlan) (*source, error) {
	content, err := s.openContent(plan.ID)
	if err != nil {
		return nil, err
	}
	defer content.closeFiles()
	a.Input = ingest.NewDerivedInput(ctx, request, content, content.sizeBytes, plan.ModTime)
	return s.storeResend(a, plan)
}

func (s *Station) resendFromSource(ctx context.Context, request Request, plan *resendPlan) (*source, error) {
	if plan.DataSet != "" && plan.SizeBytes == 0 { // The marker that `send --set` generates has no source.
		return s.storeResend(&acceptance{Input: ingest.NewDerivedInput(ctx, request, strings.NewReader(""), 0, plan.ModTime)}, plan)
	}
	in, err := s.openUnchangedSource(ctx, request, plan)
	if err != nil {
		return nil, err
	}
	defer in.File.Close()
	request.FS, request.Expected = s.options.SourceFS, in.Info
	return s.storeResend(&acceptance{Input: ingest.NewDerivedInput(ctx, request, in.File, plan.SizeBytes, plan.ModTime)}, plan)
}

func (s *Station) openUnchangedSource(ctx context.Context, request Request, plan *resendPlan) (*ingest.Input, error) {
	request.FS = s.options.SourceFS
	in, err := s.inputs.OpenAcceptedContent(ctx, request)
	if err != nil {
		return nil, err
	}
	if hasPrefix, err := matchPrefix(in, &plan.File); err != nil || !hasPrefix || in.Info.Size() != plan.SizeBytes {
		in.File.Close()
		return nil, cmp.Or(err, fmt.Errorf("%q has changed since it was sent", request.SourcePath))
	}
	return in, nil
}

// prepareResend completes a. Unless plan.isNewest, the resend keeps its version number and lacks
// [manifest.Secret.Again], so that the base never gives it the path.
func (a *acceptance) prepareResend(plan *resendPlan) {
	a.latest, a.sparesCopies = plan.File, plan.sparesCopies || a.isKeptCopy
	a.IsUnfinished, a.DataSet = plan.IsUnfinished, plan.DataSet
	a.Again = plan.isNewest
	if !plan.isNewest {
		a.version = plan.Version
	}
	a.checkContent = expectDigest(plan.SHA256)
}

// storeResend stores the input of a under a new ID.
func (s *Station) storeResend(a *acceptance, plan *resendPlan) (*source, error) {
	a.prepareResend(plan)
	return s.storeFile(a)
}

// MatchPrefix reports whether the source of request starts with the content of file.
func MatchPrefix(ctx context.Context, fileSystem vfs.FS, request Request, file *File) (bool, error) {
	in, err := ingest.OpenInput(ctx, fileSystem, request)
	if err != nil {
		return false, err
	}
	defer in.File.Close()
	return matchPrefix(in, file)
}

func matchPrefix(in *ingest.Input, file *File) (bool, error) {
	if in.Info.Size() < file.SizeBytes {
		return false, nil
	}
	digest, err := in.HashPrefix(file.SizeBytes)
	if err != nil {
		return false, err
	}
	return digest == file.SHA256, in.FinishReading()
}
