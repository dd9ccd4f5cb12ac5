# Reading nodes back, staged upgrades and replacement relays

Superseded by [signed-enrollment](signed-enrollment.md), for the copies; [upgrade-by-platform](upgrade-by-platform.md), for the single trial.

[signed-enrollment.md](signed-enrollment.md) supersedes the unsigned copies, and [upgrade-by-platform.md](upgrade-by-platform.md) the
single trial.

## Problem
The base could change a node but not see its settings or its log. An upgrade went to all nodes at once. A replacement relay, about
two a week in the reference fleet, had none of the earlier pushes. The fleet key must not reach a daemon, so the base cannot sign.

## Replacement relays
| option | outcome |
| --- | --- |
| A key for each kind of relay, to which pushes are sealed. | Not built. A stolen relay would read later pushes despite its revocation. |
| `init node` signs the pushes again and hands them to the base. | Not built. Enrollment would need a running base, every relay would carry each binary twice a week, and a relay that needs pushed `peers` would never get them. |
| `init node` copies the pushes into the new node directory. | Chosen. It writes that node's key and hooks anyway, so a signature would add nothing. |

The copies keep their IDs and take the same path as other pushes, including the trial. Only settings and pushes with programs are kept,
because an ordinary file may be a command that was meant once. Of repeated pushes of the same files the last three stay: the newest
can be a faulty upgrade, and the offline fleet directory does not learn that.

An existing `courier.toml` may be newer than any push, so enrollment copies no settings beside it. It also deletes those that an earlier
enrollment has stored, but only if the file differs from a new one: otherwise a retry of `init node` would lose them.

## Stages
A condition inside one push was the first idea. Relays do not receive the results of unrelated relays, and release 0.2.0 would not
know the condition. Instead `push` signs a push for one relay, a push for the rest, and the expiry of the second. The base holds the last
two and publishes one of them. It can therefore release a signed upgrade early or never, but cannot make one. A replacement relay waits
for the same decision. If the first relay is lost, the upgrade is abandoned, because the base cannot seal it to another relay alone.

A review found that a first relay without an inbox hook reported the files as applied, which released an untried binary. The first
stage therefore has its own kind, which fails without a trial. That fix missed three paths: `--first NODE` used the ordinary kind, a
relay whose hook was removed after the files had arrived reported them as applied, and without a suitable relay `push` only warned and
sent the upgrade to all. It now refuses that.

## Logs
The user `courier` cannot read the system journal, and a buffer in memory loses exactly the run that failed. The node therefore appends
to two small files. A log travels only on request and is withdrawn afterwards, because every restart sends a node's hints again.
