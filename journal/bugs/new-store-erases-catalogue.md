# A station's new store erased the names of its lost files

An independent tester (a model) found it, in entry 4 of its report on the record of requests (`new_station_store_erases_names_of_lost_files`). A file that
the base had listed as accepted was listed nowhere, and `recover` printed `done` at both ends, so nobody repeated the `send`.

**Cause.** Every node dropped the lost store's catalogue at the first hint of the new run. A relay returned that catalogue to the station only until then, and a
second relay could bring it the hint by way of the base.

**Fix.** A node keeps the catalogue records of a station's earlier runs until their files are settled or the station has published them again. It returns them at
the start of each contact with a station that reports a restored store. They precede the other records in a snapshot of the gossip archive, so its format is unchanged.

**Not chosen.** Sending them to every peer would repeat the whole catalogue in all contacts after each ordinary restart. Listing them at the base alone would
leave files pending that the station could never declare lost.

**Cost.** Up to 4 MiB per station at each node. **Left.** The base omits the file for one round trip. If no upgraded relay that had the record returns,
the name is still lost, but the [coverage](J1-days-complete-without-evidence.md) keeps its day from being complete.

**Test.** `TestNewStoreLearnsOfLostFilesFromARelayThatHasHeardOfIt`.
