# A5: a station did not hear that the base had got a hook

This was the rest of [A1](A1-missing-statement-frees-copies.md), from row b 9 of a model's reading of the journal. A base said that it has no hook, and later got one.
Short acks and relays of release 0.2.0 bring acks but no statement, so the old statement freed the copy of every new file.

Both do carry the base's profile. A base that has had a hook now sets its vehicle kind, which had no meaning there, to `hook`. A station that sees it writes
`archival-required`. For a short ack it does so before it merges the ack, because it discards the profile of a restarted base (I7), and adding a hook is a restart.

| Other option | Defect |
| --- | --- |
| A new version of the short ack | The base is upgraded first, and a released station would reject every message. |
| The statement itself in the short ack | A third signature does not fit in 233 bytes. |
| Keep every copy after a short ack | A station without a hook would run full, because its short acks are always newer than its relays' news. |

Cost: 4 bytes of each short ack of such a base. The station's copies stay until a statement arrives or it needs their space. Both ends need this release.

What remains: a relay of release 0.2.0 sends acks before profiles. If the station applies the first such acks before the profile has arrived, it frees their copies.

Test: `TestStationHearsOfAnAddedHookWithoutItsStatement`.
