# Three failed upgrades evict the working one for later nodes

**Found by.** An independent tester (a model), with the case `upgrade/failed_upgrades_evict_upgrade_for_later_nodes`.

**How it showed.** After three upgrades had failed their trials, a new relay got no upgrade.

**Cause.** `desired.Store.AddPush` keeps the newest three pushes of the same paths, and counts second stages that are held or expired.

**Fix.** The base names the expired and the released pushes when `push` prepares a new one. The command deletes the former from the fleet directory, and counts only the latter.

**Tests.** The case, and `TestHeldStagesDisplaceNoReleasedOne`.
