package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

// pushPlan is a push whose recipients are known, and that is not sealed yet.
type pushPlan struct {
	api.PushPlan
	command    *cobra.Command
	client     *api.Client
	authority  *identity.Fleet
	selectors  []string
	recipients []*identity.Certificate
	// isStoredPath has the files that the fleet directory keeps for later nodes. sendSources sets it.
	isStoredPath map[string]bool
}

// pushContent is what a [pushPlan] sends.
type pushContent struct {
	kind  bundle.Kind
	paths []string
	fill  func(*bundle.Writer) error
	// isDesiredState is set if nodes that are enrolled later get it too.
	isDesiredState bool
	label          string // see [api.Push.Label]
}

func getDesiredStore(command *cobra.Command) desired.Store {
	return desired.Store{FS: vfs.OS, Directory: command.Flag(fleetDirectoryFlag).Value.String()}
}

// sendContent sends content to all recipients at once.
func (p *pushPlan) sendContent(content pushContent) error {
	_, err := p.sendPush(content, p.recipients, nil)
	return err
}

// sendPush seals content, hands it to the base, and prints the push. The base announces it at once, or once
// firstStage is applied.
func (p *pushPlan) sendPush(content pushContent, recipients []*identity.Certificate, firstStage *custody.Push) (*custody.Push, error) {
	file, payload, err := writePayload(content.fill)
	if err != nil {
		return nil, fmt.Errorf("the push was not sent: %w", err)
	}
	defer file.Close()
	blocks, err := createUnnamedFile()
	if err != nil {
		return nil, fmt.Errorf("the push was not sent: %w", err)
	}
	defer blocks.Close()
	stored := desired.Push{Key: bundle.GenerateKey(), Kind: content.kind, Selectors: p.selectors, Paths: content.paths, IsSecondStage: firstStage != nil}
	draft := bundle.Draft{Kind: content.kind, Payload: payload, Recipients: recipients, Key: stored.Key}
	push, err := p.sealDraft(draft, func(sealed bundle.Piece) error {
		_, err := api.PushPieceEndpoint.Call(p.command.Context(), p.client, sealed)
		if err == nil && content.isDesiredState {
			stored.Manifest = sealed.Manifest
			_, err = blocks.Write(slices.Concat(sealed.Blocks...))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := p.announcePush(push, content.label, recipients, firstStage); err != nil || !content.isDesiredState {
		return push, err
	}
	stored.ID = push.ID
	if err := p.storePush(stored, blocks); err != nil {
		return nil, fmt.Errorf("push %d is sent, but nodes that are enrolled later will not get it: %w", push.ID.Sequence, err)
	}
	return push, nil
}

// storePush adds a push to the fleet directory, in place of the second stages that the base has given up.
func (p *pushPlan) storePush(stored desired.Push, blocks io.ReaderAt) error {
	store := getDesiredStore(p.command)
	for _, id := range p.ExpiredPushes {
		if err := store.RemovePush(id); err != nil {
			return err
		}
	}
	return store.AddPush(stored, blocks, p.ReleasedPushes...)
}

// sealDraft gives draft its sequence number and its times, and seals it.
func (p *pushPlan) sealDraft(draft bundle.Draft, emit func(bundle.Piece) error) (push *custody.Push, err error) {
	if draft.Sequence, err = p.authority.ReservePushSequence(p.LastSequence); err != nil {
		return nil, fmt.Errorf("reserve a sequence number in the fleet directory: %w", err)
	}
	if draft.Timestamp, err = p.authority.ReservePushTimestamp(max(time.Now().UnixMilli(), p.LastTimestamp+1)); err != nil {
		return nil, fmt.Errorf("reserve a timestamp in the fleet directory: %w", err)
	}
	draft.Time = fleet.ConvertTime(time.Now())
	if push, err = bundle.Seal(draft, p.authority, emit); err != nil {
		return nil, fmt.Errorf("push %d was not sent: %w", draft.Sequence, err)
	}
	return push, nil
}

// announcePush hands the signed record of push to the base, and prints it.
func (p *pushPlan) announcePush(push *custody.Push, label string, recipients []*identity.Certificate, firstStage *custody.Push) (err error) {
	ctx := p.command.Context()
	created := api.Push{ID: push.ID.String(), Sequence: push.ID.Sequence, SizeBytes: push.SizeBytes, CreatedAt: push.AcceptedAt.UTC(), Label: label}
	for _, recipient := range recipients {
		created.AwaitedNodes = append(created.AwaitedNodes, recipient.Name)
	}
	if firstStage == nil {
		err = publishFact(ctx, p.client, p.authority, push)
	} else {
		created.FirstStageSequence = firstStage.ID.Sequence
		_, err = api.HoldPushEndpoint.Call(ctx, p.client, api.SecondStage{
			FirstStage:   firstStage.ID,
			Announcement: custody.NewFact(fleet.Authority, push, p.authority).Encode(),
			Expiry:       custody.NewFact(fleet.Authority, &custody.PushSettlement{Pushes: custody.NewIDSet(push.ID)}, p.authority).Encode(),
		})
	}
	if err != nil {
		return err
	}
	if _, err := api.LabelPushEndpoint.Call(ctx, p.client, api.PushLabel{Push: push.ID, Label: label}); err != nil {
		p.command.PrintErrf("push %d is sent, but the base may list it without its label: %v\n", created.Sequence, err)
	}
	if isJSON, _ := p.command.Flags().GetBool("json"); isJSON {
		return printJSON(p.command.OutOrStdout(), created)
	}
	_, err = fmt.Fprintln(p.command.OutOrStdout(), formatPush(created))
	return err
}

// createUnnamedFile returns a temporary file that is deleted when it is closed.
func createUnnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "courier-push-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writePayload builds an archive in a temporary file, which the caller closes.
func writePayload(fill func(*bundle.Writer) error) (*os.File, *io.SectionReader, error) {
	file, err := createUnnamedFile()
	if err != nil {
		return nil, nil, err
	}
	archive := bundle.NewWriter(file)
	err = cmp.Or(fill(archive), archive.Close())
	sizeBytes, seekErr := file.Seek(0, io.SeekCurrent)
	if err := cmp.Or(err, seekErr); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, io.NewSectionReader(file, 0, sizeBytes), nil
}
