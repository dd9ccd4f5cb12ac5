# F2: `revoke` missed a key that is newer than the fleet directory

**Found by.** Entry 14 of the upgrade report, by an independent tester (a model).

**How it showed.** The command exited 0 for generation 1, and the stolen generation 2 kept its contacts.

**Cause.** It read only the registry of the fleet directory.

**Fix.** It first registers the certificates that the node knows for the name. It refuses to leave two keys of one generation
valid. `--replace` counts from the highest generation, not from the number of certificates.

**Cost.** None. A key that neither the directory nor the node has heard of remains unknown.

**Test.** `TestRevokeFindsKeysThatTheFleetBackupLacks`, test/cases/upgrade/revoke_misses_key_newer_than_fleet_backup.py.

**Rejected or wrong.** Only asking the node would let the next `--replace` issue a generation that is already revoked.
