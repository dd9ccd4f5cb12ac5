# Refusals during a contact missed the base's metrics

**Found by** an independent tester (a model), with the case `clients/refusals_during_contact_miss_base_metrics`. The base listed two
refused files and exported `courier_refused_files` 0, so its alert came a round trip late.

**Cause.** A station published its health at the start of a contact and then once a minute, and its list of refusals every second.

**Fix.** During a contact it also publishes within a second when its warnings or its count of refusals change. Publishing every
change was rejected, because the report changes with each file.

**Tests.** `TestRefusalDuringAContactReachesThePeer`, and the case.
