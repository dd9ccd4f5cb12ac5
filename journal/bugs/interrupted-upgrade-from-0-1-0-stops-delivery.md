# A crash in the first start after 0.1.0 makes the base take itself for restored (open)

Finder: a tester (a model), with the script `interrupted_upgrade_from_0_1_0_stops_delivery`.

Symptom: the fault `history_lost`. Files on relays are held until `confirm` or `recover`.

Cause: `node.Open` saves the first epoch before `KnownGeneration` is set, and no later start sets it.

Not fixed, for lack of time. An untested plan: delay the save of a base's first epoch until the archive is open, and save both together.

Test: the case in `upgrade/`, expected to fail.
