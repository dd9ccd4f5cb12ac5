# B10: A destination over PATH_MAX was delivered and then missing

An independent tester (a model) sent a path of about 4,030 bytes (entry 22 of the uplink report). The base renames relative to the directory, which succeeded. The hook and `verify`
use the absolute path, which the kernel rejects, so the file was never archived. The check for an occupant had stopped at the first missing ancestor and never used the whole path.

The base now tries the absolute path before it creates anything, and treats `ENAMETOOLONG` as any rejected name: the file goes to `versions/` with `path_conflict`.
A file that an earlier release delivered that way needs `request resend`.

Tests: `TestDestinationBeyondThePathLimitGoesToTheVersionsDirectory`, `test/cases/uplink/long_destination_is_reported_missing.py`.
