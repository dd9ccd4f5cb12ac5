# `prune` deleted versions without a newer or an uploaded copy

An independent tester (a model) replaced a base and ran `prune` before its hook was configured again (entry 6 of the operator report). It deleted a version that `files` listed as
awaiting the hook. `prune` had inferred the hook from the local file `notified`, which a new base lacks. Another tester's lead was that `prune` trusts the history about the newer
version. A test confirmed it: with the newest file deleted, `prune` removed the last copy of the path.

`prune` now reads the fleet's archival statement at each call. The store's own copy of that flag was not enough, because a replaced base hears it only after its start. It
deletes a version only if that does not await the hook, and if the newest version is archived or has its hash at the base, which costs one more read for each path.

The base cannot tell a newest version that a scheduled uplink has moved from a deleted one. Such a site must now pass `--ignore-missing`, as it does to `verify` and `recover`.

Tests: `TestPruneKeepsAVersionThatAwaitsTheNextHook`, `TestPruneRequiresTheNewestVersion`, `test/cases/operator/prune_deletes_unarchived_version.py`.
