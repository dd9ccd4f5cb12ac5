# A power cut empties a recorded stub

Finder: a tester (a model), with the script `power_cut_empties_recorded_stub_and_blocks_path`.

Symptom: every later version went to `versions/` with `path_conflict`.

Cause: `recordStub` durably saved the checksum of a stub that was only in the page cache.

Fix: it syncs the stub and its directory before the result of the run is saved. The finder proposed a sync before the marker, which
would lengthen the time in which a kill leaves an unrecorded stub.

Cost: two fsync calls for each stub. Test: the case in `uplink/`.
