# A file takes its path only on evidence

Superseded by [restore-by-import](restore-by-import.md).

This amends the gap in [delivery-decision.md](delivery-decision.md), and solves the first case under "Not solved" in
[version-order.md](version-order.md).

## Problem

Of about 135,000 simulated histories, 12 misordered the versions of a path or ran the hook last for an old one. All had restored the base.
I read each trace filtered to one path, the losses of state and the contacts. That leaves under 100 lines, and no cause needed a debugger.

| Cause | Seeds | What the trace showed |
| --- | --- | --- |
| A restored station kept the answer of its lost store | 522938, 545115, 549838, 599998; 704313, 817419 | The station loses its store, accepts a file, **restarts**, and only then meets a relay. It logs `cannot send a requested file again` for ever. |
| A later version stopped counting once the base had recorded it | 543053, 559258 | The lost base had given B the path. After `confirm`, B is delivered again, to `versions/`. Then A takes the path, or a revert to A is `identical to an earlier delivery`. |
| No evidence counted as proof | 544975, 597000 | The base, the station and the only relay each lose the ack of the newer version. The older one takes the path with no warning. |
| A second restore forgot an unconfirmed file | 559901 | The file appears in `versions/`, the base is restored again, and no listing has it afterwards. |
| The harness | 595483 | The file appears one event after the restore, while no base runs. The harness had synced the disk after recording the fault. |

Seeds from 700,000 on replay at commit 6491e65, and the others at 15d8d54.

## Decisions

### Each store answers

The station answered a takeover once, and found its lost store's answer in the gossip. Later files were to be covered by the order of runs. But
the run that had accepted them had ended, and the next one extended the *longest* order, which was the lost store's. My first test passed on the old
code, because both orders had one run. It failed once the lost store had two.

Now each store answers, and a run extends its own store's order whenever it hears of another one. The second change also
matters without any restore of the base: after two replacements of a station, the clock used to decide although the station had met a relay.

A clearance without a version list is how release 0.2.0 answers, and the base trusts it more. A cut contact could produce the same. So the station publishes both
in one step, and every node sends the list first. No seed had shown that.

### What a gap is

The gap used to mean "a later delivery that the history lacks". It now means "a later delivery": any acked successor closes the path to a file.

A file that no store can vouch for had no gap. The options were compared by their cases, and the last two were built.

| Option | Defect |
| --- | --- |
| Keep that, and widen the rule's exemption | `promises.md` says that such a file waits in `versions/`. |
| **Call it a possible gap** | Chosen in the end. Move the base to a new disk and replace the station's on the same day. The next `send` of an archive is then delivered again, although nothing was lost. |
| A fourth level (e37e7f1), which keeps a file from its path but still drops a repeat of the latest version | A, B, A can end with B at an uplink, without a warning. |

I chose the fourth level first, because no history had shown its defect. Seed 70448 at 8f9cb30, with `base-disk-loss,hook-removal,new-relay,push`, showed it
within two hours. A repeat costs an upload, and a dropped revert leaves wrong data, so the level is deleted.

A version list first linked only the versions of one path, so an old file `log` could displace a newer directory `log/` that only the lost base had
recorded. I found that by reading; the simulation has no such paths. The list now also names the files that displace each version, and they count as later versions.

### What survives a second loss

| Lost | Consequence | Now |
| --- | --- | --- |
| The history, with an unconfirmed file in it | The file was acked, and never took its path although its station was alive. | Its entry lies beside its link in `unconfirmed/`. |
| The history, with the confirmation in it | The link was gone, so the file at the path was recorded as a conflict. | No link and no other file at the path mean that it was renamed. |
| The ledger, with a destroyed station's certificate | Staged files had no directory name. The simulation had hidden that by always writing a roster. | `staging/facts` |
| The ledger, with the answer and the earlier base's acks | Seed 544975. The warning `history_incomplete` also vanished. | `staging/facts` |

I first saved only the certificates, and planned a second file for the acks. A focused sweep then found the vanished warning, and one replica of all
facts that a delivery depends on was shorter than the two. It is in `staging/` and not in `delivery-log/`, because a restore replaces the log and
can leave the staged pieces. A relay had the same fault in a smaller window: it committed pieces while the certificate awaited the background flush.

### A lost file that only the journal names

A station learns what it has lost from its old catalogue and the base's holdings. A staged file without a complete piece is in neither, so nobody could
expire it. Dropping it at the base would have hidden the only trace of a loss. An empty holding would have reached schedulers of released versions
that have never seen one. So the base lists such files in a hint of its own, which those versions drop.

### One notion of newer

Chains had their own comparison, and the dependencies of deltas compared version numbers, which the base raises after a station's restore. Both now use
`placement.Order.IsNewer`. An increment and a version of one run have IDs from two sequences, so their numbers and then the clock still decide.

## What focused sweeps then found

With restores of the base and the station in every history, about 16,000 more seeds showed these faults. Four other failures were errors of the rules.

| Fault | Fix |
| --- | --- |
| **My own.** I took an own version list for a complete answer. A power loss tore the ledger between the list and the clearance, and the station never answered again. | An answer needs both records. |
| A restore replaced `staging/` too and left a basis, so an abandoned growing file had no certificate. I had assumed that only staged pieces outlast a station. | The basis already records the station's name. |
| A restored station resent its kept copy of an old version as the newest, which confirmed it. | Only an unchanged source makes a version from before a restore the newest. |
| A hook was due in a backup, and both nodes were restored. The file had its path, so the base asked for no confirmation, and the hook never called it current. | The base asks a restored station for a resend. |
| An abandoned inquiry leaves no entry in the station's history. With the clock set back, the next version got a lower number, and after a restart the inquiry hid it. | The store remembers such numbers until it stops. |

About 1 in 10 of these histories ends with a version that only the operator can confirm. They lose or destroy their stations far more often than any fleet.

## Not solved

A, B, A can still end with B at an uplink if the second A is an inquiry: the base is restored to before B, and the station loses its store before it answers.
[delivery-decision.md](delivery-decision.md#not-solved) has the reason.
