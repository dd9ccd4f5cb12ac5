# A crash in the first start after 0.1.0 makes the base take itself for restored

Finder: a tester (a model), with the script `interrupted_upgrade_from_0_1_0_stops_delivery`.

Symptom: the fault `history_lost`. Files on relays are held until `confirm` or `recover`.

Cause: `node.Open` saves the first epoch before `KnownGeneration` is set, and no later start sets it.

Fix: a base saves its first epoch only once the archive is open, together with `KnownGeneration`. The archive is only read until then.

Tests: the case in `upgrade/`, and `TestInterruptedFirstRunOfABaseKeepsTheGenerationOfItsArchive`.
