# `init node --count` enrolled only some nodes on a full disk

An independent tester, a model, found it (entry 23 of the report on upgrades, case
`upgrade/init_count_enrolls_some_on_full_disk`). It stopped after 16 of 60 relays, and a repeat failed with "already enrolled".

Each node was created and registered in turn. The command now writes every store and settings file first, and reserves the space
of each key file, since a name is registered before its key is written. A full disk therefore usually enrolls none. If the fleet
directory fills up instead, a repeat accepts the nodes that have their newest key and have never run, signs their pushes again,
and enrolls the rest. It still fails if the last node is enrolled.

The other half of F9 is that `init node` writes a roster into the base's directory during a backup or restore. Its temporary file could vanish under a
`cp -a`, which then fails; this cause is inferred, not reproduced. The roster is now overwritten in place unless it is a link. A crash can tear it, which only
delays the listing of a node until its first contact or the next enrollment. A restore still brings back the older roster, with the same effect, and an `rm -r`
that coincides with the write can fail and must be repeated. No lock can order those programs, so the harness keeps its mutex.

Tests: `cli.TestNumberedEnrollmentCanBeRepeatedAfterADiskError`, `identity.TestRosterUpdateChangesNoDirectoryEntry`.

**A restored fleet directory.** A model that compared the known issues with the tests showed that the next enrollment dropped from the base's roster each node that the backup lacked, because the roster was written from the registry alone.
It now keeps the entries that the fleet key has signed and whose names the registry lacks (`TestEnrollmentSurvivesARestoreOfTheFleetDirectory`). The registry itself still lacks those names.
