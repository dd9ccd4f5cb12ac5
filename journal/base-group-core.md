# The replicated core of the base group

`internal/base/group` is the protocol. [Rejoining](base-group-rejoin.md) and [its host](base-group-mirror.md) have their own entries.

## Content beside the log

| Option | Verdict |
| --- | --- |
| Content in the log | Every byte is written twice, and a file of 64 GB blocks the log. |
| A follower confirms an entry only once it has the content | One round trip less. But a large file delays every later ack, and a new member confirms nothing until it has copied terabytes. |
| **Copy first, and propose once a majority of the voters has confirmed** | Small files overtake large ones, and the log stays small. A new leader may lack content for committed rows, and fetches it. |

A confirmation is dropped when its member restarts, and no command enters the log while a change of members is uncommitted, so the majority is one of the voters that commit it. A leader removes a member only if
it has all content itself. A snapshot has only the members and the index of the last command, and the host copies the rows. They are committed, so it may apply them at any time.

`Flush` takes the function that saves the log, so a host cannot send before it has saved. Any error of the disk discards the replica, which makes a full disk the same case as a crash.

## Simulation

`go test ./internal/base/group -run Random -seed 100000 -trials 20000` runs the real replica and log file on in-memory disks, under a model of the host. A history has 1, 2, 3 or 5 members and 90 s of faults, and then one
member stays dead. At most one disk is lost at a time, and the other faults end within 15 s of a restored image. **20,000 of 20,000 passed**, with 6.4 million acks and 209,000 leaders:

| Fault | Count |
| --- | --- |
| kills; restarts; pauses; full disks; isolations; one-way isolations; cut links; loss, repeats and delays; bursts of ticks; handovers; power cuts of all | 92,000 each |
| wipes; restored images; damaged logs; restored copies | 31,509; 20,179; 11,341; 10,010 |
| additions; removals; replacements of a destroyed member | 15,720; 11,183; 7,731 |

The replica reads no clock, so a clock step can only appear as a burst of ticks.

Of 20 removed safeguards, 18 fail a test. The random histories alone catch 12 within 700 seeds, among them an ack before the commit (seed 0) and an empty member that votes (seed 1). Six need scripted
histories, and three of those were written because the mutant survived. Two still survive: voting again in the adopted term, and not syncing the commit of a change of members. Both need a longer coincidence than any seed had.

Simulated seconds from the leader's fault to the ack of a new file, in 1,000 seeds each, with 25 ms for a message. The target is 5.

| Fault | Median | 99% | Worst |
| --- | --- | --- | --- |
| death | 1.9 | 3.5 | 4.0 |
| pause | 1.9 | 3.3 | 5.2 |
| partition | 1.9 | 3.3 | 4.3 |
| the leader sends but receives nothing | 3.4 | 5.2 | 5.6 |

The tail is a split vote, and the last row first needs two timeouts for the leader to notice. A shorter timeout would meet the target, but must be chosen on real disks.

## The host's part

- `machine_test.go` is the host's contract in 200 lines.
- `Flush` syncs in the goroutine that ticks, so the host repeats its last heartbeats while it waits for a slow disk.
- `planCompaction` sums the log in every `Flush`, and `Propose` sums the queue. Both are short with batches, and would need counters otherwise.
