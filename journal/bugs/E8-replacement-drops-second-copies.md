# E8: the replacement of a blocking payload dropped second copies

**Found by.** A model, by reading [the fix of E8](E8-full-relays-deadlock.md). A Go test confirmed it. There is no case with real processes.

**How it showed.** With a quota of 1 MB, the replacement of a pending file of 400 kB dropped a second copy of 500 kB, although the disk was nearly empty.

**Cause.** Both payloads of the file counted against the quota, although the old one is then expired.

**Fix.** The replacement or salvage of a whole payload drops no copy for the quota. It still does if the disk has no room. Sparing those too would keep the relays blocked,
and with them the news of the uploads that frees the copies.

**Cost.** The copies and the pending payloads together exceed the quota until the old payload is expired. A new file that arrives meanwhile drops copies for that excess too.

**Test.** `TestReplacementDropsCopiesOnlyForDiskSpace`.
