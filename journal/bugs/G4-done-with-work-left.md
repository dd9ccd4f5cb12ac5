# G4: a contact was done at a blocked base, during a rebuild, or with a failed disk

**Found by.** An independent tester (a model): entries 16, 17 and 24 of the answers report.

**Symptom.** `disk sync` and `wait --until contact-done` exited 0 although nothing had moved. A station told the driver of a relay with
a failed disk that it kept its files "for another contact".

**Cause.** The commands asked only whether the link was idle. The peer's health report was ignored, and was up to a minute old anyway.

**Fix.** A relay's own state is `transferring` while it checks its store, and both commands wait for that. `wait` does not succeed after a
write error other than lack of space. A relay publishes its health before it confirms a failed write, and within a second of any other
change. Its peer is `transferring` during `index_rebuilding`, and `blocked` with the reason `relay_fault` during `store_error`.
`disk sync` prints the `blocked` message in place of `done`, and exits 1 if the local node has a fault.

**What failed.** The first version made `disk sync` fail whenever the contact was `blocked`. That broke
test/cases/fixed/lost_increment_stays_pending.py, whose base is blocked without any fault. Undoing it by restoring the whole file also
undid the fix of [E2](E2-usb-bad-sector.md), which went unnoticed until the cases ran again.

The peer does not wait during `pieces_unreadable`, because that lasts as long as a disk outage.

**Cost.** A relay in contact compares its health report once a second.

**Another contact's reservation.** A relay whose offer was declined because a slower contact had reserved the same pieces said `done`, and its driver could leave with
the only copy that would have arrived. The journal on misbehaving relays had recorded that, and kept it because the emulator's clock stands still until contacts are done.
The receiver now withholds its idle message while such an offer waits, which also holds back released senders. The wait ends with the reservation, or after three timeouts
with a transfer on both links. The status has `awaits_reservation`, from which the emulator knows that it may advance. A stop can take up to 30 s longer.
`TestContactIsNotDoneBehindTheReservationOfAnother` shows it.

**Tests.** `TestStationIsBlockedAtARelayWithAFailedDisk`, `TestContactIsNotDoneWhileThePeerRebuildsItsIndex`,
`TestDiskSyncFailsAtABaseThatCannotDeliver`; test/cases/answers/disk_sync_done_at_blocked_base.py, disk_sync_done_during_index_rebuild.py and
contact_done_with_failed_relay_disk.py.
