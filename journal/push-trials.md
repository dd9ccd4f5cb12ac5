# One trial for pushed settings and binaries

This supersedes the upgrade hook of [push.md](push.md), which installed a binary by itself.

## Problem
The hook kept any binary whose `config check` exited with 0. An empty file passes, because `sh` runs it as a script. A binary
that failed in `run` stayed installed, so the node could not receive its correction. The unit found that binary through `PATH`,
and the same `PATH` applied to the unit's root step, so any hook could become root.

## Who judges the new binary
| option | outcome |
| --- | --- |
| A script in the unit counts the starts. | Not built. It needs systemd, cannot see contacts, and would be a second trial beside that of settings. |
| The old binary stays as the parent of the new one. | Not built. It costs a process on a 256 MiB relay, and must forward signals and the watchdog. |
| The last good binary counts each start, and then executes the new one. | Chosen. The process keeps its ID, the unit has no `PATH`, and both trials share their state, timeouts and report. |

An exit code proves nothing, as the empty file showed, so a dry run must also print a fixed line. Its timeout is a minute plus ten
times the dry run of the running binary. The duration of the last real start was the first idea, but that start may be months
old and have had an empty store.

A trial allowed three early stops at first. In 1 of 800 simulated histories, three unrelated crashes rolled good settings back, so it allows six.

## Keeping the store readable
A rollback is useless if the new binary has converted the store.

| option | outcome |
| --- | --- |
| Every format can be written in its old version until the trial ends. | Not built. Each change of a format would need two writers, and one omission breaks the rule silently. |
| Copy the indexes before the trial, and return to the copy. | Not built. That is a restore: it loses the files that were accepted during the trial. |
| Serve from a discarded overlay until the first contact. | Not built. The node could accept nothing for days, and its gossip would later make it look restored. |
| A dry run on a discarded overlay, then a live trial. | Chosen. |

The dry run executes the conversions on the node's real data, and delivers 2 MiB through three daemons on the loopback interface.
For an empty base both took 0.17 s. Only then may the binary write. The live trial adds what no dry run shows: the real network and
the real peers. The old binary completes a rollback only once it has opened the store, and otherwise tries the new binary again.

The first version decided that by a dry run of the old binary. A review found that a full disk fails every dry run, which would have
kept a faulty binary for good. It also found that a start that hangs was never counted, because systemd waits for readiness without a
timeout, and that nothing caught a binary that fails after its trial.

One gap remains. A release that converts the store, passes the dry run, and still cannot have a real contact needs a visit. Closing
it takes the first option.

## Hooks that stop the node
Counting all short runs would postpone the hooks of a relay whose truck makes short trips. A contact hook may also switch the node off
on purpose. The guard therefore counts stops for each event, such as one pushed file, and guards only the first call of a contact
hook. It writes only during the first minute of a run, because the hook of a restart loop runs soon after each start.

## Watches
Printing the watches that a push would end needs the node's settings at the base, which it does not have. Merging by directory needs
nothing. A station of release 0.2.0 would still replace all of its watches, so such a push has a new kind, which that release refuses.
