# Power loss, ENOSPC and EIO in the relay store

**Problem.** SIGKILL keeps the page cache, so process-level tests pass with every fsync removed.

`vfs.Memory` tracks unsynced sectors and names. `vfstest` repeats a workload with a fault at each mutation: a power
loss, a disk that stays full, one ENOSPC, one EIO. A failed fsync also marks the dirty sectors clean without storing
them, as Linux does. Each run is checked with unsynced data dropped, torn three ways and kept, and recovery from a
power loss is itself interrupted at each mutation. The check: every confirmed piece is held, every held piece has
the right bytes, every confirmed prefix resumes to a correct piece, and acking everything leaves no pack.

`go test -v ./internal/relay -run Fault` prints the counts for receipt, prefix replacement, reclamation, index
compaction and index rebuild.

## The tests can fail

| removed | first failure |
| --- | --- |
| piece fsync | power loss, unsynced data dropped: confirmed piece is lost |
| pack directory fsync | the same, for the first piece in a new pack |
| index fsync | the same |
| dropping open writers after another commit's fsync failed | one ENOSPC at a pack fsync: a held piece fails its checksum |
| syncing the index before a prefix's space is reused | power loss, torn: a held piece's extents hold another piece |
| signature check | `TestForgedBlockDropsThePieceAndItsPrefix` |

The first three run with every test, as `TestFaultTestFailsWithoutEachFsync`. The others were temporary edits.

## Defects found (fixed in 1fa7613)
1. **The record log lost confirmed records.** An fsync failed, the process restarted on a full disk, and the log
   replayed records that were only in the page cache. It tried to write them again, ignored the ENOSPC, and a later
   fsync succeeded without them. They now stay outstanding until a write and an fsync both succeed.
2. **Packs outgrew the quota by 8%** in a random churn test. "Lowest address first" bounds the files only while
   their order is fixed, and a restart sorts them by random ID. Holes in any pack now come before every tail.
3. **A full disk without hole punching refused pieces that fit.** The store learned that punching is unsupported
   only from a hole of at least one page, and until then did not count free ranges as available.

One test was wrong: it sent a piece twice and expected the same disk use after a rebuild, which may equally pick the
discarded, intact copy. It now sends each piece once and keeps the same assertion.

## Not modelled
A torn write that damages the other bytes of its sector, a disk that ignores flushes, and a rename that is not
atomic, as on FAT.
