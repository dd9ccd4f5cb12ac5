# `recover` offers to replace an intact store on a full disk

An independent tester, a model, found this with `recover_replaces_intact_store_on_full_disk`. The check of a stopped node writes to an
overlay file in the node directory. On a full disk that write failed, and `recover` took every unknown error for damage. Its only
step, `replace-store`, would have set the undelivered files aside. One sentence of that step did name a full disk, which a script with `--approve` never reads.

A full or read-only disk is now an error that names the cause, and no step is offered. Keeping the overlay in memory would have
let the check pass, but it can hold a converted store.

Cost: the operator must free some space before `recover` checks a stopped node. Test: the case.
