# A full station never stores the replacement of a compressible file (E1)

An independent tester, a model, found this in entry 2 of the content report. The base could not use a delta, the station expired
it, and the whole file never followed. The version stayed `accepted` for ever, and the station stayed full.

A replacement may exceed the quota if no other acceptance has a reservation. It reserves an estimate of its payload. If that was
one byte low, the extension saw the replacement's own reservation as another's and was refused, at every retry.

The extension now leaves the acceptance's own bytes out of that test. There is no further cost.

Tests: `TestReplacementExtendsItsReservationAboveTheQuota`, and the case `content/compressed_replacement_never_fits_quota`.
