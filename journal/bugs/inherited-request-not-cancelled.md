# A second base could not cancel a request of the first

**Found by** an independent tester (a model), with `custody/second_base_cannot_cancel_inherited_request`. `request cancel` exited 0, and the request stayed open.

**Cause.** Each node united the `Request` hints of all bases, and a replaced base never withdraws its own.

**Fix.** For each station, only one base's hint applies, chosen as for [standing patterns](patterns-of-a-replaced-base-applied.md). That alone would lose the requests of which a base hears
after it has published its own hint, such as the spare's when the first base returns. So a base adds to its hint each file that is new in another base's.

It copies no withdrawal, because a hint does not say whether a request was cancelled or was fulfilled on the other base's disk.

**Cost.** If the first base runs again, its requests return and must be cancelled again. A station of an earlier release keeps the union.

**Test.** `TestSecondBaseCancelsAnInheritedRequest`.
