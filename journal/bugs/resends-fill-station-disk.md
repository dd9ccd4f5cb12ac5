# Resends of small copies fill the station's disk

An independent tester, a model, found this with `resends_of_small_files_fill_station_disk`. `recover` stalled after 52 to 119 of 400 files,
with no free byte at the station.

A resend could borrow the whole of `min_free_space`, and frees nothing while its copy shares a spool file with others. The resends that
share a payload then appended the index record of that whole spool file each time, without counting the previous record as obsolete, so the index was
not compacted. The logs had no room left for the acks.

Resends now borrow at most half of the reserve. Below that, only one is pending at a time, and replaced index records count as obsolete.
I changed the three together, and did not measure which of them the case needs.

Half of the reserve was far too much. A second tester showed that a recovery then moved 2 of 150 files per round trip once an instrument had used that half
(`resends_leave_one_per_round_trip`), and that the only resend waited although it fit (`delta_resend_waits_with_room_on_disk`). Resends now leave 256 KiB and 1 KiB for each
pending one, at most half of the reserve, and the first leaves nothing.

Tests: the three cases.
