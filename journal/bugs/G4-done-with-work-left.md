# G4: a contact was done at a blocked base, during a rebuild, or with a failed disk

**Found by.** An independent tester (a model): entries 16, 17 and 24 of the answers report.

**Symptom.** `disk sync` and `wait --until contact-done` exited 0 although nothing had moved.

**Cause.** They asked only whether the link was idle.

**Fix.** A relay's own state is `transferring` while it checks its store, and both commands wait for that. `disk sync` fails if
the state is `blocked`. `wait` does not succeed after a write error other than lack of space.

**Still open.** The peer of such a relay still says `done`, as does a contact that waits for another contact's reservation.

**Tests.** test/cases/answers/disk_sync_done_at_blocked_base.py and disk_sync_done_during_index_rebuild.py;
contact_done_with_failed_relay_disk.py shows the open part.
