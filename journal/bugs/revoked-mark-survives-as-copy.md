# A revoked station's mark survives as a copy

**Found by.** An independent tester (a model), who read the repair of D10 for mixed releases.

**How it shows.** The base marks a truck active. A station of 0.3.0 that has not heard of that marks it lost, and meets the base. After `revoke` of that station the truck
stays lost and gets no pieces, although a revocation must discard the key's marks. With an upgraded station the truck is active again.

**Cause.** `republishLaterMark` signs the station's mark with the base's key, so that every release orders it last. The copy does not name its first author,
and it replaces the base's own mark, so a purge can neither select it by author nor bring the earlier mark back.

**Options.** Undoing the copy brings back a worse bug, in which a relay last marked lost counts as a holder. A field that names the first author would make released nodes drop the record.
Recognizing the copy by its equal state and times fails once the station has replaced its mark, and does not bring the base's own mark back: `active` would be wrong for a relay that it had retired.

**Fix.** The author of a copy keeps its original mark beside it, in its ledger and so in its gossip archive. An operator's mark now has a time equal to its sequence, so a lower time identifies a copy.
When a purge removes a mark while the copy applies, the author works out which mark would apply without the copy, and copies that one. The format is unchanged, and every release obeys the correction.

**Cost.** Peers discard the original as redundant, so its author sends those 90 bytes at each contact until the next mark of that relay. Other nodes obey the wrong copy until the correction
arrives, which travels with the revocation if the base is the author. An author that has lost its gossip archive since the copy no longer has the original, and corrects nothing.

**Tests.** `TestPurgeWithdrawsARepublishedMark`, `TestPurgeRestoresTheOriginalMarkAfterRestarts`, and test/cases/custody/revoked_station_mark_survives_as_copy.py.
