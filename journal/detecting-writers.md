# Detecting a writer without disturbing it

This revises the use of leases in [watched directories](watched-directories.md).

## A lease fails a nonblocking open

While the station holds a read lease, an `open` for writing waits, and one with `O_NONBLOCK` fails. The watcher took a lease on
each overwritten file at every scan and again at its acceptance: 9 leases for 5 frames in the new test. A removal held one across its rename.

| Option | Why not |
| --- | --- |
| Read `/proc/*/fd` | Other users' processes need `CAP_SYS_PTRACE`, which amounts to root. |
| Take no lease without `remove_when` | An open day file would count as finished, and the last writes through a mapping would be lost. |
| Only inotify | It knows nothing of a file that was opened before the station started, and it merges events, so opens cannot be counted. |
| Lease a file that has been quiet for 250 ms | The risk is the rate of opens times the lease's duration, however quiet the file was. By arithmetic, 50 files at 1 Hz and 1 µs a lease give 0.4 failures a day. |

Each of the three uses now has its own means:

- **A frame** is complete when inotify has reported a close and no later write. It gets no lease, unless it stays unchanged for a
  whole scan interval without such a report. The first overwritten frame waits for that second scan.
- **A removal** renames the file first, and then takes its lease and checks the hash under a name that no writer opens.
- **A file that has stopped changing** gets one lease for each version, which lasts from `fcntl` to `close`. An attempt on a file that has a
  writer fails and affects nobody. A nonblocking open can still fall into those microseconds: by the same arithmetic, once in
  50 years for 50 files that are each rewritten every 5 minutes.

## overlayfs

A mapping holds the underlying file, so the kernel grants a lease on the overlay's file once the descriptor is closed. Refusing
overlayfs would have ended `remove_when` in containers, where the upper directory is out of reach too. There the station now also
reads `/proc/*/maps`, and keeps the file unless it could read every process that can reach the mount.

## One file, delivered twice

In a saved history of the promise check, one run accepted two files twice, a second apart. A leaked descriptor of the writer
was the first guess. But all eight files of that directory that were waiting at the crash were accepted at the first scan, and one
of them had been renamed into place and was never open. The chain was:

1. The listings show no scan of that directory for the 1.7 s before the crash, while the other two directories were scanned.
   That fits the pause of 19 times a slow scan.
2. Meanwhile the wall clock stepped 125 days ahead. No scan saved the new time, so the next start took the step for downtime.
3. `max_delay` had thus elapsed for every waiting file. Those that had changed since their timers were saved got a snapshot,
   which is unfinished, and a finished version with the same bytes a settle time later.

Any real outage longer than `max_delay` did the same. The earlier fix for gaps between scans had excluded restarts, since a run
can be shorter than the settle time. Waiting for the file to settle or change indeed failed `TestWaitingTimeSurvivesPowerCuts`.
Now the next scan decides: a file that has changed again gets its snapshot, and any other is accepted once, like a settled file.
The price is that a logger which closes its file between writes can get one finished version then, as it does after any long pause.

The pause follows the shorter of the last two scans, and lasts at most 30 scan intervals.

## Not done: publishing the watch report before the first flush

That was meant to replace the rule that a station without contacts saves no hints. But the first report needs a scan, which a hung
share would make the start wait for, and the report changes again whenever a file settles. The rule is six lines.
