# Obsolete settings still took effect after a restore or a refusal

A developer (a model) found these in a review of the [fix for enrollment](enrollment-replays-obsolete-pushes.md), and showed the first four with real processes.

**A restored station deleted its sources.** The base replays the pushes that a backup lacks, and the station ran with each in turn, including a
`remove_when = "accepted"` that a later push had ended. The fix covered only the enrollment. It now covers every settled push. Pieces arrive one at a time,
and the first push was staged before the second was there, so a small replayed push also waits for the later small ones, for at most 14 days. The size stands
in for the kind, which is sealed in a manifest that has not arrived.

**A refused successor brought the deletion back.** If the new computer refused the later push, for example because it lacked a hook's program, it fell back
to the obsolete watch with its `remove_when`. The node now computes the watches that all queued pushes would leave, and strips the removal from every other one.
Dropping that watch altogether would stop its delivery. The cost is that the sources stay until the operator repeats the push, which is listed as `failed`.

**A new relay still waited a day for a contact.** With `peers` skipped, `discovery = false` from the same push began a trial that needed a contact, without any
peer. While `peers` or `listen` is skipped, the other network keys now wait too. Merging them into the newest push was rejected, because a value that the fleet
had long rolled back would fail that push.

**A new node refused the settings that followed a staged program.** [K2](K2-pushes-out-of-order.md) left this open for a node that is enrolled during the trial.
It hit every later node, because a new node learns of a release only in its first contact. Waiting for the program with all settings would withhold the
`peers` for that contact. So only a push whose hook is missing waits, in place of its refusal.

**The fix itself lost settings.** Of two watches of one directory, a later table replaces only one, but both were skipped, and the other never returned. A watch is now
skipped only if the final watches are the same without it. And the runbook pushes `inbox_hook` before each upgrade, so the first such push was skipped, and
the files between got no hook. That key is never skipped. The tester's own script then timed out: with the first watch skipped, a trial of `contact_timeout` kept the new station without any
watch until a relay called. Such keys now follow the newest watches, except `peers` and `listen`, on which other trials depend.

**Left.** A node cannot know of a correction that has not reached it, so a backup's own `courier.toml` is in effect until the replay arrives. An unstaged upgrade between two
pushes of `peers` has its trial without them, and is rolled back if no node calls. A push with both a staged hook and the only `peers` waits for a contact from elsewhere.

**Tests.** `internal/push/obsolete_settings_test.go`.
