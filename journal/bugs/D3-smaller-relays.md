# D3: without its station, a file never crossed smaller relays

**Found by.** An independent tester (a model): entry 9 of the custody report.

**Symptom.** No drone of 12 MB took a piece of a protected file of 16 MB in 100 days.

**Cause.** The sender offered all k pieces, and the receiver declines an offer that it cannot carry completely.

**Fix.** The sender offers what fits, first the indexes that no closer relay has. The file's own stranded pieces do not reduce
that share.

**Tests.** `TestFileCrossesSmallerRelaysWithoutItsStation`; test/cases/custody/protected_file_lost_behind_smaller_relays.py.

**Found again** by an independent tester (a model), with test/cases/load/replaced_station_strands_file_behind_smaller_relays.py. The fix
applied only while the station was silent. A replaced station publishes claims, so the relays waited for assignments from a store that
lacks the file. They now also divide a file themselves if its station has been restored since it accepted the file, unless it is
splitting that file. `TestFileCrossesSmallerRelaysAfterItsStationIsReplaced` shows it.
