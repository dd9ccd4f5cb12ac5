# The resend of a file displaced the directory that had replaced it

An independent tester, a model, found this while it checked the fix of H1. A station sent the file `survey`, and later `survey/x`. A second resend of the
old file took the path and moved the directory to `versions/`. So did the first resend at a restored base, whose hook then removed the directory at the remote.

The station called a version the newest if its own path had no later one. The base judges such a resend by the ID that it repeats, and the ID of a first resend is later
than the directory. A restored base that has forgotten the directory trusts the station's flag alone.

The station now clears that flag if a later file has an ancestor or a descendant of the path. It compares the originals of both, however often they were resent. The base
already resolves the position of a resend without the flag (H2), and still gives it the path if the later file was never delivered.

Cost: one lookup of the path's rivals for each resend. A displaced file whose second copy is damaged is not read from its source.

A second tester, a model, found a regression with a base of release 0.3.0, which never gives the path to a resend without the flag. If the later file had been expired, the path stayed empty.
Ignoring expired files would not be safe, because the history returns only the newest file below a path, which may hide a delivered one. They are now ignored if the source is back
(`TestExpiredFileDoesNotDisplaceASourceThatIsBack`). With such a base, a second copy whose source is gone still goes to `versions/`.

Tests: `TestResendsOfADisplacedFileLeaveTheDirectory`, and the cases `uplink/second_resend_displaces_newer_directory` and `uplink/recover_makes_displaced_file_current`.
