# A spool file that had lost its marker was repaired into wrong bytes

**Found by.** A review of [C2's fixes](C2-spool-repairs.md), by a model.

**How it showed.** Builds between two releases ended a large spool file with 8 bytes that say that its last segment has 60 columns. Without them the reader assumes fewer. If one checksum was damaged too, the
repair changed the intact page of that checksum, and stored a valid checksum for the result.

**Cause.** With a damaged page of checksums, nothing verifies a rebuilt page, and the layout came from the file's size alone.

**Fix.** Such a repair now needs a layout that the rest of the segment does not contradict. A column whose pages all match their checksums but not their parity shows a wrong one. The page then counts as damaged, and the salvage, which
checks the payload's hash, copies the file. It costs a second pass over a segment with damaged checksums.

**Tests.** `TestDamagedChecksumChangesNoPageUnderAWrongLayout`. Its first version had 100 data pages and failed with the fix too. The wrong layout then has 10 columns, each the union of six true ones, so that repair was right.
