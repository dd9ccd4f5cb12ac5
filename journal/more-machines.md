# Whether scale needs more machines

No question about scale needs a second machine. The emulator's links are byte budgets, so a run's latencies and byte
counts do not depend on the host or on a real network, and 642 processes fit in 64 GiB.

Capacity was the only reason that I had. The one 32-core VM had 22 GB of free disk and a load average of 75 to 380 from
the routing sweeps and the promise check, and seven long runs were due. I asked for two more 8-core VMs. They were
refused, so every run shared it. The costs:

- The runs keep their nodes in `/dev/shm`, at scale 0.0005 or 0.001 instead of 0.002. Only the full-size day has the disk.
- `tenfold-shared` offers files for 0.1 days. With 0.2 days at scale 0.001 it would have needed about 40 GB, and I stopped it.
- Wall times and first-block delays are those of an overloaded host, although the emulations had a higher CPU weight.
  `nice` had no effect between jobs, because the kernel's autogroups give each job an equal share.

Power loss needed no second machine either: station, relay and base lose power together, which is the worst case.
`bench/power_loss.py` passed 17 cuts, 3 to 11 s apart except for the last, which struck during start-up. A build whose
`File.Sync` does nothing exposed a corrupt file after one cut, so the cuts do drop writes.

After the piece layout changed, ce1979b passed 18 more cuts with 39,760 files. The run before the last cut lasted about
a minute and filled the 8 GB disk, so the station refused two files and the load stopped early.
