# The main job at full size

## Questions

[The first runs](first-cluster-runs.md) had a 28th of the reference day's bytes and six hours of the target's count. One machine has neither the cores for 2,535 busy daemons nor 62 disks.

1. *Count.* Do memory, control bytes and latency stay level over three days of a million files, or does something grow with the history? 17 machines of 8 cores.
2. *Limit.* At what load does the base stop keeping up, and what does a burst of a million files in a minute do? The same machines.
3. *Bytes.* Does a backlog that exceeds the station's quota many times still pass within twice the limit? 62 machines with capped disks.
4. *Group.* What do three members cost against a single base on separate disks, and what do real power cuts of the leader do under load? 9 machines of 8 cores.
