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
}

// pushContent is what a [pushPlan] sends.
type pushContent struct {
	kind  bundle.Kind
	paths []string
	fill  func(*bundle.Writer) error
	// isDesiredState is set if nodes that are enrolled later get it too.
	isDesiredState bool
	// first, unless nil, is the recipient that must apply it before the others get it.
	first *identity.Certificate
	// firstKind, unless empty, replaces kind for first.
	firstKind bundle.Kind
}

func getDesiredStore(command *cobra.Command) desired.Store {
	return desired.Store{FS: vfs.OS, Directory: command.Flag(fleetDirectoryFlag).Value.String()}
}

// sendContent seals content, hands it to the base, and prints each of its stages.
func (p *pushPlan) sendContent(content pushContent) error {
	file, payload, err := writePayload(content.fill)
	if err != nil {
		return fmt.Errorf("nothing was pushed: %w", err)
	}
	defer file.Close()
	var firstStage *custody.Push
	draft := bundle.Draft{Kind: cmp.Or(content.firstKind, content.kind), Payload: payload, Recipients: []*identity.Certificate{content.first}}
	if content.first != nil {
		if firstStage, err = p.sendStage(&draft, nil); err != nil {
			return err
		}
	}
	draft.Kind = content.kind
	draft.Recipients = slices.DeleteFunc(slices.Clone(p.recipients), func(c *identity.Certificate) bool { return c == content.first })
	push, err := p.sendStage(&draft, firstStage)
	if err != nil || !content.isDesiredState {
		return err
	}
	stored := desired.Push{
		ID: push.ID, Kind: content.kind, Timestamp: draft.Timestamp, Selectors: p.selectors, Paths: content.paths, IsSecondStage: firstStage != nil,
	}
	if err := getDesiredStore(p.command).AddPush(stored, payload); err != nil {
		return fmt.Errorf("push %d is sent, but nodes that are enrolled later will not get it: %w", push.ID.Sequence, err)
	}
	return nil
}

// sendStage completes and seals draft. The base announces it at once, or once firstStage is applied.
func (p *pushPlan) sendStage(draft *bundle.Draft, firstStage *custody.Push) (_ *custody.Push, err error) {
	ctx := p.command.Context()
	if draft.Sequence, err = p.authority.ReservePushSequence(p.LastSequence); err != nil {
		return nil, fmt.Errorf("reserve a sequence number in the fleet directory: %w", err)
	}
	if draft.Timestamp, err = p.authority.ReservePushTimestamp(max(time.Now().UnixMilli(), p.LastTimestamp+1)); err != nil {
		return nil, fmt.Errorf("reserve a timestamp in the fleet directory: %w", err)
	}
	draft.Time = fleet.ConvertTime(time.Now())
	push, err := bundle.Seal(*draft, p.authority, func(sealed bundle.Piece) error {
		_, err := api.PushPieceEndpoint.Call(ctx, p.client, sealed)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("push %d was not sent: %w", draft.Sequence, err)
	}

	created := api.Push{ID: push.ID.String(), Sequence: draft.Sequence, SizeBytes: push.SizeBytes, CreatedAt: push.AcceptedAt.UTC()}
	for _, recipient := range draft.Recipients {
		created.AwaitedNodes = append(created.AwaitedNodes, recipient.Name)
	}
	if firstStage == nil {
		err = publishFact(ctx, p.client, p.authority, push)
	} else {
		created.FirstStageSequence = firstStage.ID.Sequence
		_, err = api.HoldPushEndpoint.Call(ctx, p.client, api.SecondStage{
			FirstStage:   firstStage.ID,
			Announcement: custody.NewFact(fleet.Authority, push, p.authority).Encoded,
			Expiry:       custody.NewFact(fleet.Authority, &custody.PushSettlement{Pushes: custody.NewIDSet(push.ID)}, p.authority).Encoded,
		})
	}
	if err != nil {
		return nil, err
	}
	if isJSON, _ := p.command.Flags().GetBool("json"); isJSON {
		return push, printJSON(p.command.OutOrStdout(), created)
	}
	_, err = fmt.Fprintln(p.command.OutOrStdout(), formatPush(created))
	return push, err
}

// writePayload builds an archive in a temporary file without a name, which the caller closes.
func writePayload(fill func(*bundle.Writer) error) (*os.File, *io.SectionReader, error) {
	file, err := os.CreateTemp("", "courier-push-")
	if err != nil {
		return nil, nil, err
	}
	archive := bundle.NewWriter(file)
	err = cmp.Or(os.Remove(file.Name()), fill(archive), archive.Close())
	sizeBytes, seekErr := file.Seek(0, io.SeekCurrent)
	if err := cmp.Or(err, seekErr); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, io.NewSectionReader(file, 0, sizeBytes), nil
}
