# `init node --count` enrolled only some nodes on a full disk

An independent tester, a model, found it (entry 23 of the report on upgrades, case
`upgrade/init_count_enrolls_some_on_full_disk`). It stopped after 16 of 60 relays, and a repeat failed with "already enrolled".

Each node was created and registered in turn. The command now writes every store and settings file first, and reserves the space
of each key file, since a name is registered before its key is written. A full disk therefore usually enrolls none. If the fleet
directory fills up instead, a repeat accepts the nodes that have their newest key and have never run, signs their pushes again,
and enrolls the rest. It still fails if the last node is enrolled.

The other half of F9, that `init node` writes a roster into the base's directory during a backup or restore, was not attempted.
Test: `cli.TestNumberedEnrollmentCanBeRepeatedAfterADiskError`.
