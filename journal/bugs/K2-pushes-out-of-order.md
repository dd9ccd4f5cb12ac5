# K2: a push overtook a held one, and delayed settings were refused

An independent tester (a model) found both, in entries 7 and 10 of the upgrade report.

**Held pushes.** A program was pushed with `--first`, and then settings that name it as a hook. The station got the settings first, and refused them
for good. A recipient orders only the pushes that it has heard of, and the base announced a held push to nobody.

Holding later pushes at the base was the first idea. It fails because one signed record names all recipients, among them the trial node, which may
need that very push to repair its hook. Instead the base lists held pushes in its replay hint. Release 0.3.0 already carries that hint and treats its
pushes as pending, so the fix needs only a new base. The base offers no piece of a held push, so the trial still guards it. Two staged pushes with
different first nodes could wait for each other, so a node whose hook keeps an earlier stage undecided is left out of the hint.

The cost is that an undecided trial delays later pushes to the other nodes, for up to 14 days or until `courier expire`. A node that is enrolled
during the trial still applies the later pushes of its enrollment first, [except settings that lack their hook](obsolete-settings-after-restore-or-refusal.md).

**Delayed settings.** A relay that had been marked lost applied a new log level, and then refused the replay of an older quota with "newer settings
are in effect". One timestamp stood for all settings. The node now records the push of each key and of each watched directory, and removes from a
delayed push what a newer one has set. The keys of settings that an earlier release applied are unknown, so these still supersede all older ones.
A delayed `watch = []` is refused if it would end a newer watch.

**A hanging hook.** Since [K1](K1-push-overtakes-hook.md), later pushes waited for one attempt for each file, so a hook that hangs delayed its own
repair by ten minutes a file, or a week for 1,000 files. Pushes no longer wait while the hook's last run has timed out.

**Tests.** `internal/push/overtaking_test.go`, and the cases `later_push_overtakes_held_push` and `returned_relay_refuses_replayed_settings`.
