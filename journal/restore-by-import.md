# A restored base imports its stations' rows

This supersedes the version lists of [restored-nodes](restored-nodes.md), and the gaps and the unconfirmed state of [delivery-decision](delivery-decision.md).

## Problem

A restored base knew its forgotten deliveries only by the IDs in their acks. It inferred what they might be from a list of successors, delivered a doubtful
file to `versions/`, uploaded it provisionally, asked for resends as evidence, and revised its history later. Each of those states met each kind of hook, and
most bugs of two releases were in those combinations. The list also had every pending file, so a station with millions of them ran out of memory.

## The rule

The station has what the base has lost: path, hash and position of each version. It sends those rows as [a payload](../docs/formats/exports.md).

1. A station's files wait for its export. Those that it had offered also wait for their acks or for `confirm`, as before.
2. A row with an ack becomes an entry, so the ordinary order gives the path to the highest known version.
3. A row without an ack is open. A file with a later open row of another content waits, as does one of which a restored station may have lost a later version.
4. The hook of a recorded file waits under the same conditions.

A waiting file stays staged and gets no ack, so waiting has no durable state.

## The check

`TestRestoreRuleKeepsThePromises` calls the product's `Decide` in every history of one path: contents A and B, each order in which the lost base delivered
any subset, each backup point, each set of offered files, a restored station or not, an uplink or not. From there it tries every order of arrivals, acks,
the import and both confirmations. It checks P2, P5 and progress.

| Versions | Setups | States | Time |
| --- | --- | --- | --- |
| 3 | 3,376 | 755,221 | 5 s |
| 4, run once with `-versions 4`, before the last fix below | not recorded | not recorded | 471 s |

`TestSearchFindsEachMutantOfTheRestoreRule` removes each of nine parts of the rule, and the search finds a violation for each.

## Wrong guesses

| Guess | What refuted it |
| --- | --- |
| The highest row owns the path even without an ack, so an earlier file is late. | The successor may be expired or lost. The path then stays empty without a warning (simulation, seed 508). |
| Only the highest open row matters. | In A, B, A it hides B from the first A. |
| An imported file that is absent needs no hook. | 8 of 400 simulated histories then missed an upload. |
| A station's new files need not wait. | One can repeat a forgotten delivery under a new ID. Those of a station of release 0.4.0 do not wait, because it sends no rows. |
| A copy of an expired row must wait for that row's ack. | A reissue leaves such a row, and no operator is asked about it (seed 448). |
| `--accept-versions` may waive every open row. | In A, B, A it then dropped the second A as a duplicate, although an uplink may have B (seed 10722). |

## Cost

After a restore, no file of a station is delivered before one round trip to it. That was already true of every file that had left the station.
A waiting file takes space in `staging/` and on relays, where an unconfirmed one was acked.
If such files fill the relays, their successors pass slowly (2 of 1,200 simulated histories) or not at all, until the operator accepts the versions.
A relay without any free space could not carry the export either (3 of 900 histories with a lost disk). A version list was a fact, and needed no quota.
An export may therefore exceed a relay's quota by 8 MiB. A standing reserve would also have served relays of release 0.4.0, but breaks the rule that the oldest file fits.

A base that had lost its whole history imported 1,000,000 rows in 18 s over loopback on tmpfs, on a loaded machine. The export was 40 MB.
The peak RSS was 231 MiB at the station and 188 MiB at the base, or 652 MiB while that decoded every chunk at once.

If the station was restored too, a watched file that it still has can now need `--accept-versions` (4 of 800 such histories). A confirming resend used to settle that,
so the exemption `unconfirmed` is wider than it was.
