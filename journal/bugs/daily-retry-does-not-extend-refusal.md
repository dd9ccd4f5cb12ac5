# A repeated send did not renew its refusal

**Found by.** A tester (a model), with `answers/daily_retry_does_not_extend_refusal`.

**How it showed.** After 33 days of daily attempts, a file was delivered and its day stayed `incomplete`.

**Cause.** The 30 days began at the first attempt, and an expired refusal counts as missed for ever.

**Fix.** A repeat renews the refusal.

**Cost.** Up to one write of the table per hour and repeated file.

**Tests.** `TestRepeatedSendRenewsItsRefusal`.
