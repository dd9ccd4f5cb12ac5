# C11: index damage after a power loss dropped confirmed pieces

**Found by.** The deterministic simulation; see ../deterministic-simulation.md.

**Symptom.** A relay no longer listed the pieces of its last commit.

**Cause.** The sync marker is written after the fsync, so a power loss can drop it. Damage to the last records then looks like a
torn write.

**Failed attempt.** Rebuilding the index after every torn write broke `TestFaultsLoseNoConfirmedPiece`: a rebuild drops confirmed
prefixes, and a second power loss during it lost a confirmed piece. It was undone.

**Fix.** The relay syncs the marker before it reports new pieces. Damage that destroys the marker too still looks like a torn
write.

**Cost.** A second fsync of the index for each commit that adds pieces.

**Tests.** `TestIndexDamageWithoutSyncMarkerLosesNoPiece`.
