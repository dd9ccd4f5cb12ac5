# I5: `verify` and `recover` ignored lost older versions

Independent testers (models) deleted a file in `versions/` (entry 12 of the uplink report) and replaced the output disk (entry 22 of the recovery report). `verify` printed
"0 missing", and `recover` named only the newest version. `verify` skipped every missing superseded file, because an uplink may have taken it before it was superseded.

The report proposed recording which versions reach `versions/`. That costs synced writes at each replacement, and says nothing about existing stores. It is also unnecessary: a site whose
uplink moves files already needs `--ignore-missing`. So a missing version is now missing like any other file, unless a later delivery has the same content. `recover` lists it
as lost and proposes no step, since no station has it. `prune --yes` records such a version as pruned, so an operator can make `verify` pass again.

Tests: `TestVerifyReportsAMissingVersionUntilItIsPruned`, `test/cases/uplink/verify_ignores_missing_version.py`, `test/cases/recovery/recover_omits_lost_older_versions.py`.
