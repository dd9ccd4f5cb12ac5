# Journal

Each entry records one design decision: the problem, the options with their measurements, and the attempts that failed.
An entry describes the code of its time, so its names, paths and figures may have changed since. [The manual](../docs/design.md)
describes the present. The last column of each table names the entries that supersede all or part of an entry.

## Routing

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [arrival-curves](arrival-curves.md) | Ranking transfers by arrival curves | |
| [silent-vehicles](silent-vehicles.md) | Forecasting a vehicle from which no report has come | |
| [cross-file-parity](cross-file-parity.md) | Why there is no parity across files | |
| [replay-forecast](replay-forecast.md) | Forecasting contacts by replaying the fleet's history | [silent-vehicles](silent-vehicles.md), for silent vehicles |
| [live-paths](live-paths.md) | Dividing files among the paths that are open to the base | |
| [duplicate-indexes](duplicate-indexes.md) | Keeping the incomplete holdings of a file disjoint | |
| [short-acks](short-acks.md) | Acks in one satellite message | |
| [path-booking](path-booking.md) | Booking whole paths, and ranking by prices | [arrival-curves](arrival-curves.md) |
| [utility-ranking](utility-ranking.md) | Ranking by rollouts of the base's contacts | [path-booking](path-booking.md) |
| [ranking-under-load](ranking-under-load.md) | Favoring first copies in that ranking | [path-booking](path-booking.md) |
| [handoffs-and-convoys](handoffs-and-convoys.md) | Which holders compete in that ranking | [path-booking](path-booking.md) |
| [backlog-order](backlog-order.md) | The order in which that ranking drains a backlog | [path-booking](path-booking.md) |
| [link-and-disk-price](link-and-disk-price.md) | Prices of link bytes and relay disks | [arrival-curves](arrival-curves.md) |
| [utility-forecast](utility-forecast.md) | Forecasting relays as competing hazards | [replay-forecast](replay-forecast.md) |
| [daily-patterns](daily-patterns.md) | Time of day and weather in that forecast | [replay-forecast](replay-forecast.md) |
| [common-cause-loss](common-cause-loss.md) | The loss of several relays in that forecast | [replay-forecast](replay-forecast.md) |

## Admission and full disks

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [admission](admission.md) | Admitting a piece only if its whole file fits | [claims-and-splits](claims-and-splits.md), for the relay's rule |
| [planner-livelock](planner-livelock.md) | How a clock step froze a station | |
| [claims-and-splits](claims-and-splits.md) | Leaving room for the oldest file, and splitting large files | |
| [stranded-pieces](stranded-pieces.md) | Routing around pieces that no ack will free | [deadlock-recovery](deadlock-recovery.md), for blocked files |
| [deadlock-recovery](deadlock-recovery.md) | Splitting a deadlocked file among the free space | |
| [base-eviction](base-eviction.md) | Evicting incomplete files from a full base | |

## Contacts, gossip and keys

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [offer-and-request](offer-and-request.md) | One exchange for pull, admission and resume | |
| [contact-event-loop](contact-event-loop.md) | One owner of a contact's state; slow links; preemption | |
| [commit-size](commit-size.md) | The smallest group commit | |
| [one-connection-per-peer](one-connection-per-peer.md) | Noticing a dead connection, and dialing again | |
| [congestion-control](congestion-control.md) | Filling a lossy link | |
| [payload-beside-tls](payload-beside-tls.md) | Sending encrypted blocks outside TLS | |
| [facts-and-hints](facts-and-hints.md) | Gossip without trusted clocks or tombstones | |
| [revocation-and-clones](revocation-and-clones.md) | Replaced, revoked and cloned keys | |

## The station

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [station-acceptance](station-acceptance.md) | Accepting files and producing pieces | |
| [station-salvage-and-fairness](station-salvage-and-fairness.md) | Damaged spool files, and sharing the quota | |
| [watched-directories](watched-directories.md) | When a watched file is complete | [detecting-writers](detecting-writers.md), for leases |
| [detecting-writers](detecting-writers.md) | Detecting a writer without disturbing it | |
| [consistent-snapshots](consistent-snapshots.md) | Copying a file that keeps changing | |

## Compression and deltas

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [compression](compression.md) | Compressing instrument data | [jpeg-recoding](jpeg-recoding.md), for JPEG files |
| [jpeg-recoding](jpeg-recoding.md) | Recoding JPEG files | |
| [deltas-as-an-optimization](deltas-as-an-optimization.md) | When the station sends a delta, and how it replaces an unusable one | in part: [basis-budget](basis-budget.md) |
| [acked-bytes](acked-bytes.md) | The base keeps the bytes that it has acked | in part: [basis-budget](basis-budget.md) |
| [basis-budget](basis-budget.md) | When a delta may be called protected | |
| [growing-files](growing-files.md) | The deltas of release 0.2.0 | [deltas-as-an-optimization](deltas-as-an-optimization.md), [acked-bytes](acked-bytes.md), [consistent-snapshots](consistent-snapshots.md) |

## Relays

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [relay-packs](relay-packs.md) | Storing pieces in packs | |
| [metadata-store](metadata-store.md) | The index: a record log, Pebble or bbolt | |
| [relay-field-faults](relay-field-faults.md) | Recovering from damage without a visit | |
| [disk-as-relay](disk-as-relay.md) | A bare disk as a relay | |

## The base

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [base-assembly](base-assembly.md) | Staging and assembling pieces | |
| [base-read-back](base-read-back.md) | Reading each file back before its ack | |
| [base-delivery](base-delivery.md) | Delivering exactly once across crashes | |
| [delivery-decision](delivery-decision.md) | One function that chooses each file's destination | [resend-requests](resend-requests.md), for resends; [evidence-for-the-path](evidence-for-the-path.md), for the gap |
| [evidence-for-the-path](evidence-for-the-path.md) | What a restored base must know before a file takes its path | |
| [file-history](file-history.md) | Storing years of history | |
| [delivery-hook](delivery-hook.md) | What the delivery hook is told | |
| [rclone-hook](rclone-hook.md) | An uplink hook that overwrites nothing | |
| [growing-uploads](growing-uploads.md) | Uploading files that still grow | [thirty-day-run](thirty-day-run.md), for outdated copies |
| [second-copy](second-copy.md) | Keeping a file at the station until it is archived | |
| [second-copy-simulation](second-copy-simulation.md) | What a simulated loss of the base's disk found | |

## Restored nodes

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [one-recovery-command](one-recovery-command.md) | One command for every recovery | [thirty-day-run](thirty-day-run.md), for lost uploads |
| [thirty-day-run](thirty-day-run.md) | Operating a fleet for 30 days | |
| [resend-requests](resend-requests.md) | Telling an operator's resend from any other | |
| [restored-nodes](restored-nodes.md) | Noticing a restore, and catching up | [delivery-decision](delivery-decision.md), for files already at a path |
| [version-order](version-order.md) | Ordering versions without a clock | |

## Pushes

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [push](push.md) | Sending files and settings to nodes | [push-trials](push-trials.md), for the upgrade hook; [push-after-restore](push-after-restore.md), for the order |
| [push-trials](push-trials.md) | Trying and rolling back settings and binaries | |
| [push-after-restore](push-after-restore.md) | Ordering pushes across a restore | |
| [desired-state](desired-state.md) | Reading nodes back, staged upgrades and replacement relays | [signed-enrollment](signed-enrollment.md), for the copies; [upgrade-by-platform](upgrade-by-platform.md), for the single trial |
| [signed-enrollment](signed-enrollment.md) | Signing the pushes of a replacement | |
| [upgrade-by-platform](upgrade-by-platform.md) | Staging an upgrade in a fleet with several platforms | |

## Commands and monitoring

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [local-api](local-api.md) | The local API and `send` | |
| [catalogue](catalogue.md) | Listing files at the base before their data arrives | |
| [monitoring](monitoring.md) | Monitoring a fleet from its base | |
| [reasons-and-stalls](reasons-and-stalls.md) | Saying why a file waits | |
| [arrival-estimates](arrival-estimates.md) | Estimating when a file arrives | |
| [day-states](day-states.md) | Saying whether a day is complete | |
| [search](search.md) | Finding a file by what a person types | |
| [roster](roster.md) | Listing a relay that has never called | |
| [contact-log](contact-log.md) | The contact log, bottlenecks and what-ifs | |

## Speed and scale

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [release-measurements](release-measurements.md) | The figures of earlier releases | |
| [baseline](baseline.md) | The commit against which release 0.1.0 was timed | |
| [pipeline-speed](pipeline-speed.md) | Wall time of the pipeline | |
| [pipeline-cpu](pipeline-cpu.md) | CPU time of the pipeline | |
| [contiguous-pieces](contiguous-pieces.md) | Data pieces as ranges of the file | |
| [payload-writes](payload-writes.md) | Page cache or direct I/O | |
| [daemon-memory](daemon-memory.md) | Memory, and the first contact with a full backlog | |
| [tenfold-fleet](tenfold-fleet.md) | Ten stations, 600 relays and one base | |
| [week-long-emulations](week-long-emulations.md) | A week of `govan`, a circuit and the tenfold fleet on real processes | |
| [more-machines](more-machines.md) | Why no test needs a second machine | |

## The simulator and the emulator

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [simulator](simulator.md) | Simulating with the daemon's own scheduler | |
| [emulator-time](emulator-time.md) | Scenario time in the emulator | |
| [scenario-import](scenario-import.md) | Generating and importing scenarios | |
| [baselines](baselines.md) | Making the baseline routers strong | |
| [scorecard](scorecard.md) | Judging a scheduler on fleets that it has not seen | |

## Fault tests and reviews

| Entry | Subject | Superseded by |
| --- | --- | --- |
| [promise-check](promise-check.md) | Checking the promises on real processes | [wider-promise-check](wider-promise-check.md), for the workload and the rules |
| [wider-promise-check](wider-promise-check.md) | What the first check missed | [deterministic-simulation](deterministic-simulation.md), for the exemptions |
| [deterministic-simulation](deterministic-simulation.md) | A whole fleet in one test that replays from its seed | [exemptions](exemptions.md), for the exemptions and the mutants |
| [exemptions](exemptions.md) | Which exemptions the promise check may have, and why two mutants survived | |
| [rare-failures](rare-failures.md) | From 57 to 10 failures in 100,000 histories, and the causes that remain | |
| [storage-faults](storage-faults.md) | Power loss, ENOSPC and EIO in the relay's store | |
| [station-faults](station-faults.md) | The same faults in the station's store | |
| [misbehaving-relays](misbehaving-relays.md) | A misbehaving relay, a full fleet and bad disks | |
| [first-deployment](first-deployment.md) | A deployment from the documentation alone | |
| [structure-review](structure-review.md) | A review of the package structure | |
| [library-assumptions](library-assumptions.md) | Checking assumptions about libraries and system calls | |
