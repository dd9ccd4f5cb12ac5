# The resend of a file displaced the directory that had replaced it

An independent tester, a model, found this while it checked the fix of H1. A station sent the file `survey`, and later `survey/x`. A second resend of the
old file took the path and moved the directory to `versions/`. So did the first resend at a restored base, whose hook then removed the directory at the remote.

The station called a version the newest if its own path had no later one. The base judges such a resend by the ID that it repeats, and the ID of a first resend is later
than the directory. A restored base that has forgotten the directory trusts the station's flag alone.

The station now clears that flag if a later file has an ancestor or a descendant of the path. It compares the originals of both, however often they were resent. The base
already resolves the position of a resend without the flag (H2), and still gives it the path if the later file was never delivered.

Cost: one lookup of the path's rivals for each resend. A displaced file whose second copy is damaged is not read from its source.

A tester showed another cost, with a base of release 0.3.0, which never gives the path to a resend without the flag. If the later file was expired, the resend stays in `versions/` beside an
empty path. That needs a station that is newer than its base. I kept counting expired files, because the history returns only the newest file below a path, which may hide a delivered one.

Tests: `TestResendsOfADisplacedFileLeaveTheDirectory`, and the cases `uplink/second_resend_displaces_newer_directory` and `uplink/recover_makes_displaced_file_current`.

I tried to remove that cost by ignoring expired files once the source is back. Another tester, a model, showed that a source from a second root never leaves, so `recover` made the
older file current (`uplink/expired_version_makes_displaced_file_current`). That is worse than an empty path, and I undid it. `uplink/resend_after_expired_directory_leaves_path_empty` stays open.

A second attempt ignored the expired files that the station had offered to nobody, after a scan of the history for the files that they hide. The case passed, but failed again
once the station restarted before the resend, because a start drops the settled files from the set of unoffered ones. I did not keep it, for two reasons that come from reading:

- The set could keep those files, but it proves nothing after a restore from a disk image, or a failed removal of its file. An error there makes the older file current at a restored base.
- Each such resend scans the whole history.

Every fleet would bear that, while only one that upgrades a station before its base has the bug. With a base of this release, the case passes unchanged.
