# Spool repairs wrote wrong bytes, or gave up too early

**Found by.** Entries 3 and 5 of the load report and its case `unaligned_spool_burst_loses_file`, by an independent tester (a model). The first is a fault of the fix of [C2](C2-spool-bursts.md).

**How it showed.** After a rollback, 0.3.0 "repaired" a bad sector into wrong bytes with a valid checksum. A spool file that read as zeros after its first page was logged as repaired, and 37 of its 64 files
stayed `accepted` for ever. A burst of 240 KiB lost a file unless it began at a page boundary.

**Cause.** The short last segment with 60 columns was invisible to 0.3.0, which XORed the wrong pages, and no release checked a rebuilt page against its checksum. Without checksums, a column of zeros agrees
with its parity. An unaligned burst touches 61 pages, two of which share a column.

**Fix.** A file of several segments is padded to whole segments, which every release reads alike. The padding is a hole. A rebuilt page must match its checksum. Without checksums, a column whose pages all
have one pattern is damaged, and a manifest that does not decode marks its file as lost. Two pages of a column are restored if the end of one and the start of the other explain the syndrome; the checksums choose the sector.

**Cost.** Up to 3.9 MB of padding for each spool file over 3.9 MB, which is checksummed, counts at admission, and takes space on FAT and in a copy that fills holes.

**Tests.** `TestLargeFileHasTheLayoutOfEarlierReleases`, `TestRebuiltPageMustMatchItsChecksum`, `TestErasedColumnsAreNotTakenForIntact` and `TestBurstBetweenPageBoundariesIsRestored`.

**Rejected.** A new version number does not stop 0.3.0, which reads payloads by the index and never looks at the trailer. The first fix had rejected padding for its size, and had not considered holes.

**What remains.** An *unreadable* sector costs its whole page, so an unaligned burst of those is restored up to 236 KiB.
