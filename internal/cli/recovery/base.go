package recovery

import (
	"context"

	"courier/internal/api"
	"courier/internal/config"
)

// resumeRisk applies to every call of [api.ConfirmEndpoint].
const resumeRisk = "A file whose ack has not returned can then be delivered twice, so first stop any other base for good " +
	"and let the relays that visited last call again."

// recoverBase resumes delivery, and asks the stations for the delivered files that the base lacks.
func (r *recovery) recoverBase(ctx context.Context) error {
	var held []api.File
	err := r.client.ListFiles(ctx, api.FileQuery{OmitsHistory: true}, func(file api.File) error {
		if file.IsHeld {
			held = append(held, file)
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.printFiles("found", "the base holds back, or will on arrival, %s", held)
	isResuming := r.hasWarning("history_lost") || len(held) > 0
	if isResuming && r.proposeStep(StepResume, "deliver the files that an earlier base may have delivered. "+
		"New files need only a round trip, not this step. %s", resumeRisk) {
		if err := r.confirmBase(ctx, api.Confirmation{}, "resumed delivery"); err != nil {
			return err
		}
		if len(held) > 0 { // Their delivery, which has only begun, decides which steps remain.
			r.deferWork("repeat this command after a round trip")
		}
	}
	if err := r.requestAbsentFiles(ctx); err != nil {
		return err
	}
	if r.hasWarning("not_archived") {
		r.deferWork(`set delivery_hook in %s again and restart the node; ["true"] ends the archiving`, config.FileName)
	}
	// The remaining steps imply StepResume, and end the reports that a resend relies on. But a resend can itself be undecided.
	mayAccept := !r.isUnfinished || !isResuming && r.status.UndecidedFiles > 0
	if mayAccept && r.hasWarning("version_unconfirmed") && r.proposeStep(StepAcceptVersions, "give the waiting files their paths, even over a newer version, "+
		"and hold no file back. It is needed only if their station has lost its store, runs release 0.4.0 or will never answer. %s", resumeRisk) {
		if err := r.confirmBase(ctx, api.Confirmation{AcceptsVersions: true}, "accepted the unconfirmed versions"); err != nil {
			return err
		}
	}
	if r.isUnfinished {
		return nil
	}
	if r.hasWarning("history_incomplete") && r.proposeStep(StepAcceptHistory,
		"stop reporting the deliveries that the history lacks, and hold no file back. %s", resumeRisk) {
		return r.confirmBase(ctx, api.Confirmation{AcceptsHistory: true}, "accepted the incomplete history")
	}
	return nil
}

func (r *recovery) confirmBase(ctx context.Context, confirmation api.Confirmation, result string) error {
	if _, err := api.ConfirmEndpoint.Call(ctx, r.client, confirmation); err != nil {
		return err
	}
	r.printLine("did", "%s", result)
	return r.refreshStatus(ctx)
}
