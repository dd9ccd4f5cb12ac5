# A revoked station's mark survives as a copy

**Found by.** An independent tester (a model), who read the repair of D10 for mixed releases.

**How it shows.** The base marks a truck active. A station of 0.3.0 that has not heard of that marks it lost, and meets the base. After `revoke` of that station the truck
stays lost and gets no pieces, although a revocation must discard the key's marks. With an upgraded station the truck is active again.

**Cause.** `republishLaterMark` signs the station's mark with the base's key, so that every release orders it last. The copy does not name its first author,
and it replaces the base's own mark, so a purge can neither select it by author nor bring the earlier mark back.

**State.** Open; no fix was tried. Two were considered. The purge could recognize the copy by its equal state and times and override it, but the base's earlier mark is gone,
and `active` would be wrong for a relay that it had retired. Keeping that mark needs new durable state. Undoing the copy brings back a worse bug,
in which a relay last marked lost counts as a holder, with no revocation involved.

No mark deletes data. A new `courier relay mark` after the revocation overrides the copy.

**Tests.** `TestPurgeWithdrawsARepublishedMark`, expected to fail.
