# A power cut after a restore empties the key, the settings and the spool

Finder: a tester (a model), with the script `power_cut_after_restore_empties_key_and_spool`.

Symptom: after `recover`, a start and `send` had succeeded, every restored file had 0 bytes.

Cause: neither `cp`, `recover` nor the first start synced the copy.

Fix: `recover` of a stopped node, and a start whose lineage is a copy, call syncfs for the node directory and the store. A first
start without a lineage does not: the deployment guide syncs after its `mv`, and the runbook after the backup of a station.

Cost: both wait for all pending writes of those disks. Test: the case in `recovery/`, which does not tell the two calls apart.
