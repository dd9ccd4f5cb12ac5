# A restored station refused an unwatch and then applied the watch

**Found by.** An independent tester (a model), with the case `upgrade/restored_station_revives_ended_watch`.

**How it showed.** A station was restored while an `unwatch` was pending. It refused that push, applied the replay of the older watch, and deleted a source.

**Cause.** A replay begins one round trip after a restore, so a pending push overtakes it. The refusal recorded no key, so nothing superseded the older watch.

**Fix.** A node accepts an `unwatch` for a directory that it does not watch if an earlier push is acked and it has not processed it. The older watch is then superseded like any delayed key.
I considered recording the key and keeping the refusal, but the rest of that push, such as a new watch, would have been lost.

**Cost.** A settlement names no recipients, so a push to another node counts too. A mistyped `unwatch` is then `applied` instead of `failed`, and only `config push` warns of it.

**Tests.** `TestUnwatchThatOvertakesAReplayEndsItsWatch`, `TestUnwatchOfAnUnknownDirectoryIsRefused`, and the case.

## Undone

The fix and its Go test are removed, so the bug is open and its case is expected to fail. A tester, which is a model, showed in one run that a mistyped
`unwatch` was reported as `applied` while the real watch went on. That needs no fault, and the old bug needs a restore.

## Fixed for a push from before the restore

The same rule now applies only to a push that was created before the node's restore, so a mistyped `unwatch` still fails at every other time
(`TestUnwatchFromBeforeARestoreEndsAReplayedWatch`, `TestMistypedUnwatchFailsUnlessItPredatesARestore`). An `unwatch` that is created between the restore and the replay
still fails visibly, and the watch returns (`TestUnwatchFromAfterARestoreEndsAReplayedWatch`, expected to fail).
