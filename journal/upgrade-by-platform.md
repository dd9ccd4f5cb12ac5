# Each platform's binary has its own trial

This extends the two stages in [desired-state.md](desired-state.md).

## Problem
An upgrade was one archive with all binaries. The first relay tried only its own, and its success released the others. With ARM relays
and amd64 stations, every station thus got an untried binary at once. Each would roll back by itself, but only from faults that its own
trial can detect, and stations are the nodes that nobody can visit.

## Options
| option | outcome |
| --- | --- |
| One trial for each platform, and one second stage that waits for all. | Not built. A silent station or one faulty binary would hold up every platform. |
| Offer each binary to one node after another until one takes it. | Not built. It needs no report of platforms, but costs a round trip for each miss. |
| Put the platform into the certificate. | Not built. Enrollment happens in an office, before the directory has a machine. |
| Nodes report their platform, and each binary is a push of its own with a trial and a second stage. | Chosen. |

The base's logic did not change. It already released a held push when another had been applied, and expired it when that one failed or
expired, so chains work. The division is a function without I/O, `rollout.PlanStages`.

Safety does not depend on the report. A stage contains one binary, and a trial stage fails unless the node has run that binary. A wrong
report can therefore only abandon an upgrade. Nodes without a report, which are those of release 0.2.0 and replacements, get the second
stage of every platform, each once it has passed. A platform with a single node gets a second stage without recipients for that purpose.
A binary that no node can try is not sent, and `push` says so. A station that has reported now receives one binary instead of three.

The first plan started all trials together. A fault in the source, which is the likely kind, would then have reached one node of each
platform, including a station. The other trials now wait for the first relay, at the cost of one more round trip for those platforms. A
base among the recipients comes before that relay.

The hook used `uname -m`, which says `aarch64` for a 32-bit system on a 64-bit kernel, so it could disagree with the node's report. It now
gets `COURIER_PLATFORM`. The platform travels inside the sealed settings, because the health record of the releases cannot grow.

An upgrade for several platforms refuses other files. They would be part of each platform's push, and a node without a report would
get them several times.

## Result
Ten real processes ran with three reported platforms, for which a test build took the platform from the environment. One relay ran release
0.2.0, and the ARMv7 binary was faulty. With an ARMv7 drone first, all five other pushes were abandoned, and two relays that were enrolled
meanwhile got the settings but no binary. With an arm64 truck first, all trucks and stations were upgraded, and the faulty binary reached
one of three drones.

I had left a push with one recipient unstaged. If that node is the only one of its kind, every later one would have got its binary
untried, so it now has a trial too.

## A release that a restore undid
In simulated history 2300550 the base released a stage, and its store was rolled back before any relay had heard of that. `push.state`
had dropped the signed record at the release, so the stage was never sent. Damaged gossip has the same effect on any push that has not
left the base. The history now keeps each signed announcement until its settlement, and the base publishes it again if it still has the
pieces. Keeping the record of every push would have been simpler, but would then announce a stage that the base had expired.
