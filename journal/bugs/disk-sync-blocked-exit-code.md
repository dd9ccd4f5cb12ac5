# A fix for G4 broke `disk sync`, and was undone

**Found by** the first run of all fault cases after the fix.

**Symptom.** `test/cases/fixed/lost_increment_stays_pending.py` failed, because `disk sync` at the base exited 1.

**Cause.** The fix made the command fail whenever the contact was `blocked`. Which blocked condition the case meets was not traced.

**State.** The command is again that of 0.3.0, so it says `done` at a base that cannot deliver.
`test/cases/answers/disk_sync_done_at_blocked_base.py` shows that open bug. A next attempt should fail only on the peer's fault.
