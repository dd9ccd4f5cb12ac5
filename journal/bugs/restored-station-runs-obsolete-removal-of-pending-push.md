# A restored station removed sources by a replaced watch that was still pending

**Found by.** An independent tester (a model), with the case `upgrade/restored_station_runs_obsolete_removal_of_pending_push`.

**How it showed.** While a spare station kept two pushes pending, a restored station ran the first, with `remove_when = "accepted"`, and deleted a source that was written under `never`.

**Cause.** A node looked for later settings only if a push was settled or came from its enrollment.

**Fix.** Every push with a watch that removes sources waits for the announced pushes that may be later settings, and loses the removal if they replace or end that watch.
It does not wait for held pushes, which are never settings. I did not extend the skipping of other keys to pending pushes, because that would reorder trials in plain use.

**Cost.** Such a push can wait for a later one of up to 128 KiB, for at most 14 days. If the later push is then refused, the watch removes nothing until it is pushed again, also at a node that was never restored.
A restored station that first meets a relay with no record of the later push still runs the earlier one: it cannot know better.

**Tests.** `TestObsoleteWatchOfAPendingPushRemovesNoSource`, and the case.

## Undone

The fix and its Go test are removed, so the bug is open and its case is expected to fail. A tester, which is a model, showed two regressions in one run each.
A refused push disabled the removal that an applied one had set, without any fault. After one cut contact, a push of a file delayed the end of a removal.

## Fixed

Both regressions were at nodes that had never been restored. A pending push now counts as replayed only if it was created before the node's restore, which
leaves plain use as it was. The rule compares the station's clock with the base's: a station whose clock is behind at its restore keeps the old behavior.
