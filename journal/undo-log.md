# Keeping the acked bytes that a growing file overwrites

An increment is acked once it is in the basis, and the station then forgets it. A later patch of a few kilobytes was applied in place, because it is usually a header. A file that was truncated and
written again with the same start looks the same, and its acked bytes were then gone everywhere.

| Option | Finding |
| --- | --- |
| Copy the basis before each patch | [Tried](bugs/four-finds-of-the-history-check.md): a recording of 21 MB took 427 MB after 30 s, and three tests with a full base never delivered. |
| Copy it only at the first patch of a range, or above some size | By argument: a logger that rewrites its last block patches a new range each time, and any threshold leaves the loss below it. |
| Immutable segments | It replaces the delta formats, which release 0.5.0 keeps. |
| **Log the bytes that differ** | The log is never larger than the patches that crossed the link, plus about 200 bytes for each increment. |

I had expected to need a budget. A log that the base deletes by itself would be gone before anybody knew of the rewrite, and the bound above makes one unnecessary, so only an operator removes it, like `duplicates/`.
Zeros are stored as ranges, and create no log, so that preallocated files and plain appends cost nothing.

The log alone is not a file. `courier rewind` applies it to the next version, and checks the result against the checksums of the acked increment. Records stop at each version, because later changes
of delivered bytes are not logged. The test of the known issue looked for a whole copy on the base's disk. It now requires that the acked bytes are rebuilt exactly.

Not done: `prune` ignores these logs, and neither the hook nor the uploader sends them on.
