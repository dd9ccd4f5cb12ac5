# `checksums --station` with a wrong name printed nothing and succeeded

This was a lead in a tester's report (a model's), and a test confirmed it. A station's ID is the hash of its name, so every name was a valid filter, and an empty list looked like a complete one.

`checksums`, `verify` and `prune` now fail unless the base has the station's certificate or a settled file of it. A script that names a station which the base has not heard of
now fails too. `files` is unchanged, because a search without a result claims nothing.

`TestChecksumsRejectAnUnknownStation` fails without the fix.
