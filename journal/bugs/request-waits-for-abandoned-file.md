# `recover` waits for an answer about an abandoned growing file

`history_check.py`, which a model wrote, found this with seed 93326 (`request-is-answered`, `recover-finishes`). The station lost its store and the base its disk.
One request never got the reason `unavailable`, so `recover` asked for another round trip for ever.

The base withholds that reason while another ID of the version may get an answer. An abandoned growing file had the same path, time and hash, and counted as
such an ID. No station answers a request for an increment.

Requests now ignore abandoned files among the copies of a version, as placement already did. That has no cost.

`TestAbandonedFileIsNoAlternativeIDOfAVersion` fails without the fix. I inferred the cause from the record, which shows both IDs with one hash, and did not repeat the run.
