# After 4,096 failed starts the base takes itself for restored (open)

Finder: a tester (a model), with the script `restart_loop_makes_base_hold_files`.

Symptom: the fault `history_lost`. Files on relays are held until `confirm` or `recover`. None is lost.

Cause: each failed start saves an epoch, which finally evicts the last run that had a contact. `checkOwnRecord` then takes its profile for that of another base.

Not fixed. Two rules were rejected by reading the code, and neither was implemented:

- Raising `KnownGeneration` at an eviction. The lineage lacks the generation of the evicted run, and the present one would also cover the
  runs that a rolled-back snapshot has lost, so such a base could deliver a file twice.
- Removing the epoch after a failed `node.Open`. That misses a start that fails later, as on a port in use.

A safe fix needs a generation for each epoch, which changes the format.

Test: `TestBaseRecognizesItsRecordAfterManyFailedStarts`, expected to fail. The script takes 2 minutes and is not a case.
