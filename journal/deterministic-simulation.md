# A whole fleet in one deterministic test

Superseded by [exemptions](exemptions.md), for the exemptions and the mutants.

This supersedes the exemptions for a restored base in [the wider promise check](wider-promise-check.md).

## Problem

Release 0.2.0 passed its promise check, and a review then reproduced losses and stalls in deltas and restores. The check had missed
them for three reasons.

- **It was slow.** One long trial takes 4 to 5 minutes and several cores, and injects each fault once. The faults were in sequences such as
  "deliver A, back up, deliver B, restore, send A".
- **A failure could not be replayed.** About one long trial in eight stalled, and no stall was ever traced.
- **Its exemptions hid the rest.** After a restore of the base, it ignored the order of every path with a forgotten delivery. And
  a rule that was unmet at the end was reported as "the fleet stopped making progress", which reads like an overloaded machine.

## Decisions

### What runs

| Option | Result |
| --- | --- |
| More real-process trials | They cannot lose power, skip weeks or replay. |
| The routing simulator | It shares only the ledger and the scheduler with the daemon. All of these faults were in the stores. |
| The role services, wired by the test | The prototype, at 0.2 CPU s a history. Its copy of the wiring lacked the monitor and the restart for pushed settings, and `remove_when` could not work. |
| `daemon.Run` with an injected host | Chosen, at about 0.4 CPU s a history with a second station and more faults. |

`daemon.Host` replaces four things: the identity file, the sockets, the local API's listener and the hooks' programs. Leases moved into
`vfs.FS`. Clients use the real API handlers and their JSON, so the rules see what the command line would print. TLS, discovery and the
command line itself remain for the real processes.

A goroutine cannot be killed. A killed process therefore keeps running, while every operation on its disk, its links and its API
fails. The kill strikes before the n-th write from now, so it lands inside commits and inside recoveries.

Each seed enables a random half of the features. With all of them in every trial, a station would be wiped before any file had grown
long enough to travel as a delta.

### One set of rules

The prototype had a model of its own with eight rules. Two models would have drifted apart, so the checker of the real processes became
a package that both record into. That paid twice. Errors in the rules showed up in seconds and with a trace, and the long real trials
found cases that the short histories lacked, such as a queue of hooks in a backup. That case became the feature `hook-failure`.

**A file appears when it is durable.** The observer asks the in-memory disk whether a power loss would leave the file, and ignores it until
then. An ack before an fsync thus violates a rule in the first history, without any crash. In comparison, the mutant without a relay's fsync
needs a power loss in the right window, and took 116 seeds.

**Acked bytes are whatever `growing/` has shown.** No client sees the ack of an increment. Each such content must end in a delivered file that
starts with it or was edited from it, or in an abandoned file whose hook has run.

### Exact replay

`testing/synctest` fakes the time but not the scheduler. A build overlay of the runtime, for this test only, removes the rest. The measure is the
same 1,000 seeds in two processes that start 25 seeds apart, compared by a hash of every write.

| Step | Histories that differed |
| --- | --- |
| The prototype's overlay: one seeded generator for maps, `select` and timers, and no preemption | about half of 500 |
| Map seeds depend on the fake time and consume no state, because libraries create maps at their first use | about 20% |
| All pointer keys of a map get one hash | about 16% |
| Interface keys too, for the children of a context | about 22% |
| The order of equal timers is drawn when a timer is set | 6 of 1,000 |
| Channel keys too | 0 of 1,000 |

The percentages are from the first 40 differences of each run. I guessed twice that map order was the main cause, and each guess cost a rebuild
of the standard library. Comparing traces showed goroutines that swapped their random numbers within one instant. `select` locks its channels in
the order of their addresses, and adds their timers to the heap in that order. The prototype had not run the monitor, which selects on three tickers.
I did not measure afterwards whether the pointer and interface keys still matter.

The overlay also lets fake time pass while a goroutine waits for a mutex. Only then can a write take time, so the stock runtime runs the same
trials without latency.

Days pass in two ways. With the nodes off, the bubble sleeps. With the nodes running, their clocks jump, because they poll every second.

## What it found

The product was being rewritten during these runs, so each row is another build. They ran on a 32-core VM.

| Build | Histories that passed |
| --- | --- |
| Before the fixes for deltas and restores | 499 of 800 |
| Both rewritten | 1,923 of 2,000 |
| | 2,947 of 3,000 |
| | 2,980 of 3,000 |
| With kept copies, staged pushes and the hook for growing files | 4,978 of 4,987 |
| | 13,280 of 13,291 |

These faults were in the new code, whose own tests passed.

| Fault | Needs |
| --- | --- |
| Two IDs of one version were both written to `versions/` | a raised priority and a restored base |
| A delivered file was appended to, through a basis that shared its inode | a full disk, an abandoned file, a power loss and a wiped station |
| Pushed settings were not applied for 30 minutes | a full disk at the recipient |
| A version stayed unconfirmed for good | a station that is killed just after its first acceptance, and a restored base |
| The same | a station that lost its store before it accepted the file, and a restored base |
| A repaired delta took the lower loss tolerance of the repairing `send` | damage beyond parity |
| A name in `growing/` came back for good | a power loss after the basis was deleted |
| A restored base asked for an unconfirmed version, and wrote the kept copy as a second delivery | a newer version on a relay |

Two are known and not fixed, because an operator has a remedy. A base without a roster cannot deliver staged files after it and every relay
have lost the certificate of a destroyed station; copying `roster.pem` should end that. And a restored base lists files of a wiped station as
pending for good, if only its old journal knows them.

More of the failures were errors in the rules or the harness than in the product.

| Report | Why it was wrong |
| --- | --- |
| A relay dropped pieces after index damage | It was still rebuilding, or had no space to. Or the power had failed before the sync marker, which is a limit of P4. |
| A push was refused as too large | The fault had shrunk the disk instead of filling it. |
| Acked bytes were lost in a truncation | The file had grown again before the next scan, which no program can tell from an edit. |
| A file was delivered twice | `request resend` by path had selected an earlier version, which a station can now send from its kept copy. |
| A relay dropped pieces of a pending file | The station had replaced that delta or inquiry. |
| `wait` never succeeded | The operator's step had ended before it expired the lost files. |

I made the opposite mistake once: I relaxed the rule for the repaired delta as an error of the check, and restored it when the station's code proved wrong.

### The long run

Seeds 500,000 to 599,999 ran at commit 15d8d54, in 22 minutes and 10 CPU hours. **57 failed**, so the target of none was missed. A seed replays only at
that commit. The histories had 4,627,287 contacts and these faults. The kill that precedes another fault also counts as a crash or a power loss.

| Fault | Base | Station | Relay |
| --- | --- | --- | --- |
| crash | 82,997 | 94,675 | 98,213 |
| power loss | 83,864 | 94,915 | 98,484 |
| full disk | 34,687 | 49,234 | 63,336 |
| flipped byte | 13,243 | 34,889 | 24,423 |
| damaged index | 8,540 | 12,205 | 15,523 |
| wrong clock | 25,879 | 37,357 | 47,729 |
| emptied store | 12,258 | 24,836 | 36,827 |
| store rolled back | 12,284 | 24,838 | 36,690 |
| node restored | 49,405 | 24,634 | 36,510 |
| failing hook; destroyed for good | 74,097 | 24,968 | |

Links had 162,650 cuts, 54,567 silences and 74,236 blackouts. A history can fail several rules.

| Failure | Histories | Seeds | What is known |
| --- | --- | --- | --- |
| A `protected` file is lost with its station | 3 | 514182, 565436, 565997 | Each was a delta at a base whose disk had filled. The first is [fixed](acked-bytes.md). In the second, a restored base had forgotten the previous version. In the third, the uplink had taken it; a later change should stop that from being listed as `protected`. |
| A file with k pieces on relays is not delivered | 2 | 554861, 566796 | The base had evicted a delta, and the station was then lost. The delta may have been unusable. |
| A repeated delivery | 24 | 506085, 525128, 526029, 534362, 547887, 550780 and others | 17 had a resend. In 506085 it was a restored base's own request, so the fix above is incomplete. 517526 is an error of the rule, which counted a third name of one inode. |
| The order of versions | 9 | 522938, 543053, 544975, 545115, 549838, 559258, 559901, 597000, 599998 | All had restored the base. In 522938 a version stayed unconfirmed although its station was alive. |
| A source removed before it was archived | 2 | 528170, 578376 | In the first, the uplink had taken the file before its hook, and the base's store was then emptied. |
| Space not released, apart from the losses above | 3 | 569817, 573230, 594050 | Not traced |
| A relay dropped a piece | 3 | 557980, 564840, 576206 | Not traced |
| `protected` with too few holders | 2 | 571106, 576656 | Not traced |
| A requested file did not arrive | 2 | 584995, 591358 | Not traced |
| The hook's last run was not for the newest version | 2 | 543053, 595483 | Not traced |
| `status` and `files` disagree | 4 | 505254, 548414, 573273, 596532 | Not traced |
| A repeat got a new ID; a refused file counted as stored | 2 | 564159, 566765 | Not traced |

At commit 7a85f33, 10 of seeds 700,000 to 713,999 failed, and none was traced: 702194, 703259, 706229 and 711312 with a repeat, 704033 and 705240 with
an unanswered request, 704313 with the order, 703705 with a new ID, 703707 with `status`, and 710647 with unreleased space.

### Real processes

| Seeds, with 2,000 files each | Passed | Causes of the rest |
| --- | --- | --- |
| 1000 to 1011 | 0 of 12 | Mostly rules that did not know replacements yet. A version was unlisted while it was replaced, and replacements of a lost store stayed pending. |
| 1200 to 1207 | 5 of 8 | The rule for `request resend` |
| 1300 and later, stopped early | 11 of 13 | The rules for inquiries and unconfirmed hooks |
| 1400 to 1431 | 26 of 32 | Two rules, a race between an enrollment and the removal of the base, and a row that the base listed twice during a delivery |
| 1500 to 1507, at 7a85f33 | 7 of 8 | In 1503, one file arrived under two IDs. It is not fixed. |

No trial stalled with an undelivered file. The hook's exemptions are used often here, 8,238 times for 51,420 deliveries in the last run, probably
because a real hook lags far behind when the base is restored.

## Exemptions

The goal was to add none. The blanket one for a restored base is gone, but narrower ones had to take its place, because no node has the facts.

- If the base was restored and the station then lost its store, a version that arrives under a new ID may be A, A or A, B, A. The base writes it
  again, because the other choice loses the revert.
- In that case a version also stays in `versions/` with the warning `version_unconfirmed`, or its hook runs as not current. So does the predecessor of an
  expired version, which the lost base may have delivered.
- If the only relay with the ack is lost too, nothing in the fleet knows of the newer version, and after `confirm` an older one takes the path.

Replacing a delta needs three more. Relays drop the delta's pieces. The station exceeds its quota by that one file. And the audit of `protected` cannot
see the pieces of a replacement, which relays do not list.

## Mutants

`mutate.py` tries up to 1,000 seeds for each, and requires the intended rule to fail.

| Removed | First seed that fails |
| --- | --- |
| The fsync of a spool file; of its name; of a pack; of a delivery; of a basis; of every record log | 0; 1; 83; 0; 8; 23 |
| Delivering abandoned bytes | 1 |
| Reporting an unusable delta; freeing it on relays | 7; 8 |
| Comparing blocks beyond the first 64 KiB | 60 |
| Writing a revert after a restore; respecting a known gap; a possible gap | 88; 21; 113 |
| Replaying pushes to a restored node | 23 |
| Evicting held files | none in 450, so it has a scripted history |
| Giving a lost version a new position | a scripted history |

Two mutants in `mutate.py` survived about 500 seeds, so expect a full run to report them as not detected: one ignores increments in `protected`, and one does not wake a delta by the ID of its
predecessor. I did not find out whether the histories lack those states or another path covers them. Expediting the increments of a file has no rule.

A third, which let an abandoned file take its path, never ended. With the collector off it grew to 49 GB and stopped the VM for 25 minutes. A history
now ends after a million trace lines, and the collector starts at 1 GiB.

A trial with real processes cannot be replayed, so `histories/seed-1503.jsonl.xz` keeps the one whose cause is still open.
