# Resends drop the copies that the base asks for (A3)

Independent testers, both models, found this in entry 3 of the recovery report and entry 13 of the uplink report. After the loss
of the base's disk, `recover` lost 9 of 15 versions of which the station had copies, and with a full disk 6 to 20 of 152 files.

A resend was stored like a new file, so it counted the kept copies as free space and dropped the oldest, which the base was
about to ask for. A full disk was reported to the base as an unavailable file.

A resend now drops no copy, and maintenance drops none for `min_free_space` while a resend is pending. While the store exceeds
its quota, a resend waits for the earlier ones to be archived. If the disk has no room, a resend of a whole copy shares that
copy's payload, and only the index records it. An expired resend stays as the second copy of the file that it repeats; that
was a lead of the same reports, since the resend had taken the original copy's place and was then deleted like any expired file.

The first attempt only made resends wait, and that waited for ever in two cases. A disk with three copies of 15 MB and 12 MB
free never gets room, because nothing is archived until a resend leaves. And copies that exceed the quota by themselves, after a
lower quota or a second loss at the base, blocked every resend. Hence the shared payload, and the rule that a resend which the
base asks for again is not worth waiting for.

Cost: the store can exceed its quota by one resend. A version that is kept as a delta needs room for its whole content, and
waits for it. The shared payload at first [broke a rollback](rollback-strands-shared-resend.md).

Tests: `TestResendDropsNoCopy`, `TestResendNeedsNoDiskSpaceBesideItsCopy`, `TestResendsStartAboveTheQuotaOneAtATime` and
`TestExpiredResendKeepsTheSecondCopy`, and the cases `resend_drops_requested_second_copies` (in `recovery` and `uplink`) and
`uplink/resend_drops_second_copy_for_disk_space`.
