# `recover` accepted a key of the previous fleet

An independent tester, a model, found it (entry 12 of its report on the operator's tools, case
`operator/recover_done_with_old_fleet_key`). A base that was restored from before a move to new keys got `done`, although
`--fleet` named the new fleet and no contact could succeed.

`isSuperseded` returned false for another fleet's fingerprint. `recover` now reports both fingerprints and offers `new-key`, which
keeps the old key and the gossip that the old keys signed under other names. At a running node it exits 1 and asks for a stop.
Without `--fleet`, nothing on the node shows that the fleet has moved.

Test: `cli.TestRecoverOffersAKeyOfTheNewFleet`.
