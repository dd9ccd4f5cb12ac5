# A file that the base cannot expand blocks relays (open)

**Found by.** An independent tester (a model), with the case `unexpandable_file_blocks_relays`.

**How it shows.** A file of 40 MB compresses to 4 MB, and the base has 30 MB. Its pieces take half of two relays of 8 MB. A later file of 5 MB, which they could split, waits, and nobody warns of `pieces_stranded`.

**Cause.** `findStranded` compares the payload with the base's quota. The size of the content is sealed, and no record of the base names the files that it cannot expand.

**State.** Open; no fix was tried. The base could publish those IDs in a new hint, which `findStranded` would treat as exceeding the base. The station would also have to withdraw the file's claim,
or relays would keep room for it. More space at the base or an expiry ends the wait.
