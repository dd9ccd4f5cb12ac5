# An outage stopped the uploads of unconfirmed files for good

**Found by** an independent tester (a model), with the case `outage_stops_hook_for_unconfirmed_files`.

**How it showed.** With a hook that leaves stubs, one failed run of 64 MiB stopped all runs for unconfirmed files, also after the uplink had returned.

**Cause.** A regression of [the protection from stubs](stub-destroys-unconfirmed-version.md). Such a run requires an upload copy. The base made none after 64 MiB of failures, and only a successful run reset that count.

**Fix.** The limit does not apply to a copy that the run requires. Keeping the copies between retries would write less, but could fill most of the disk.

**Cost.** During an outage, each retry of such a file copies it again. A file above a quarter of the free space still waits for its confirmation.

**Tests.** `TestStubHookGetsAnUnconfirmedFileAfterAnOutage` fails without the fix.
