# A rewritten growing file overwrote the only copy of its acked bytes

**Found by.** Entries 4 and 5 of the content report and entry 18 of the ingest report, by independent testers (models).

**How it showed.** A recorder truncated its file and recorded again, or a new file got a deleted one's inode number. The two contents shared a
header or zero padding. The new one travelled as patches, and the first recording was nowhere at the base.

**Cause.** Both ends took any content with a quarter of equal bytes for an edit. After its ack, an increment exists only in the base's basis file.

**Fix.** Three rules replace that one, for a delta that follows an increment.

- A small edit overwrites in place. It changes at most 4 KiB plus two blocks, and at most an eighth of the old blocks that are not zeros.
- A version that patches over 12 KiB plus 1/128 of the known bytes is a rewrite. It still travels as a delta, but the base copies the basis first
  and abandons the copy. That also covers the stations of earlier releases. Without room for the copy, the base abandons the basis and asks for the whole version.
- Anything else starts a new chain, and so does any content after a scan has found the source shorter than its last increment.

**Cost.** A database that also grows leaves one unfinished file in `versions/` for each version that follows increments. Its increments restart their chain,
which sends it whole at once, after 50 minutes, and then at doubling intervals until the next version. A preallocated file that is filled in can leave such a copy too.

**Tests.** `TestRewrittenGrowingFileKeepsItsAckedBytes` and the three cases. The path without room for the copy has no test of its own.

**What failed.** The first two attempts applied the small limit to versions too, at the station alone. Both broke `TestVersionPatchesScatteredChanges` and
`TestWaitingDeltasLeaveRelaysThatHaveNoRoomForTheirBasis`. I suspected those tests of asserting the faulty rule. They do not: they ask that an edit travels as a delta,
and the fault was only that the base applied it in place. With the copy at the base both pass unchanged. Copying for increments too would copy the database of a 0.3.0
station every 45 s. Ignoring zeros alone misses an equal header, and ending the chain alone misses a truncation between two scans.

**What remains.** A rewrite that no scan sees and that stays within the small edit's limit overwrites those bytes. So do the increments of a station that is not upgraded.

The limit of a small edit made growing databases travel whole, and [was replaced](C1-growing-database-stalls.md).
