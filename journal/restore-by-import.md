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

## Both ends restored

A restored store vouches only for what it has accepted since. So a watched file that it still had needed `--accept-versions`, for which release 0.4.0 had asked for a resend.
An exemption hid that; 6 of 300 histories with watches and both losses needed it.

| Option | Verdict |
| --- | --- |
| Accept the pending and unarchived watched files again | It doubles a backlog. |
| The base asks about its undecided files | That is the confirming resend again, with its states and a round trip. |
| Add them to `Vouched` | That set is in every chunk and in the receipt, and watches with `remove_when` would fragment it. It also counts as proof when the base decides about duplicates and foreign files. |
| **Each chunk names its rows that are unchanged in a watch** | Chosen. It costs an `lstat` and a lookup for each row from before the restore. |

The size and the modification time suffice. If the rest of the stamp has changed, the watcher accepts the file again anyway, and that version is vouched for.
A recorded file has no row, although its hook may wait. So the base's `recorded` fact also names the files that its own hook has not archived, and a restored store
exports those too. The station's own view of them would miss a file that only the lost base has archived.

A watched directory that is unmounted during the export is not vouched for. The exemption `unconfirmed-watch` is gone. `unconfirmed` now also covers a watched file that the operator has expired.

## Ending a wait is no proof

The operator's acceptance and an unchanged source let a file or a hook proceed. Neither says that no version was forgotten. A [fix](bugs/accepted-revert-taken-for-duplicate.md) had
separated the two for one input, and the search could not check it, because it checked nothing after an acceptance. It now requires that the newest version ends at the
path unless the operator has let an older one replace a newer one (966,673 states). That and a review found three more:

| History | Result | Fix |
| --- | --- | --- |
| A, a forgotten B without an ack, an acceptance, A again | The second A was dropped, because the acceptance also ends the need for an export. | `MayHaveReplacedLatest` ignores the acceptance. |
| The same with an inquiry, even if B has an ack | It got the waiver that was meant for hooks. | The hook has its own `MustHookWait`. |
| An acceptance, a backup, a later version, another restore | The old acceptance let the hook upload an older version as current. | An acceptance ends with the next takeover. |

My first fix then repeated a file: an acceptance released two IDs of one content, and the first was no proof for the second (seed 9003596). A file that this base has delivered since
the acceptance has replaced any forgotten version, so the base now stores which entries precede it.

## Open

Versions that wait for their successors can fill the base or the relays (`TestSuccessorPassesARelayThatIsFullOfItsWaitingPredecessor`; 1 of 7,000 histories). Delivering them as late
would leave the path empty if the successor is then expired, and promoting one afterwards is the revision that this design removed.
