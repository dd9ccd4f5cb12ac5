# C3: a disk outage made a relay delete intact pieces

**Found by.** An independent tester (a model): entry 1 of the custody report; for the rebuild, entry 1 of the operator report.

**Symptom.** After 45 s of EIO the pieces of three protected files were gone. An index rebuild skipped all that it could not read.

**Cause.** Reads from the page cache counted as proof that the disk worked. The rebuild, and the 10-minute timeout, asked for no
proof.

**Fix.** Bytes are given up only while a probe reads nonzero bytes from a pack whose cache it has dropped. After 10 minutes of
outage a piece leaves the holdings but keeps its space, and returns when it is readable. The case "dead disk" of the first test
below required the loss of 8 intact pieces, and now requires that they are unlisted and then return.

**Cost.** A pack is synced and dropped from the cache at each probe, only after a read error.

**Tests.** `TestOnlyALastingReadErrorWithdrawsAPiece`, `TestOutageDuringRebuildLosesNoPiece`;
test/cases/custody/short_disk_outage_deletes_relay_pieces.py.

**Two bugs in that fix**, found by an independent tester (a model). The probe read four fixed offsets of a pack, which were all holes once acks
had freed its start, so a bad sector passed for an outage. It now also reads within the suspect's own extents
(test/cases/load/bad_sector_in_sparse_pack_is_not_withdrawn.py). And after a short outage the relay said `done` with its files unsent, because
nothing offered them again for a minute. A piece that proves intact is now announced again (`TestPieceIsAnnouncedAgainAfterAShortOutage`).

**Still open.** After that change the case of the sparse pack failed 1 of 5 runs of all cases: the piece was not withdrawn within its 45 s. That was not traced, so the case stays listed.
