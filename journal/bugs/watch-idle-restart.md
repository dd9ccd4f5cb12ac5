# A restart cleared `watch_idle`

**Found by.** The tester of the clients (a model), with the case `clients/restart_clears_watch_idle`.

**How it showed.** The instrument had never written a file. Each restart ended the warning and reset `newest_file_age_seconds`, so a station that restarts daily never warned.

**Cause.** The watcher saved its time only with a change of a file. Without any it had no state file, and each run was its first.

**Fix.** The first scan creates the state file. A clean stop saves the time too, which a station without a real-time clock needs to add up its idle runs.

**Cost.** One write for each watch and stop. A station that has no real-time clock and always loses its power still loses idle time, because an idle node writes nothing.

**Tests.** `TestIdleTimeSurvivesRestarts`.
