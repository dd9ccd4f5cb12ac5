# A time after the year 9999 broke `send` and `files`

**Found by.** Entry 6 of the ingest report, by an independent tester (a model).

**How it showed.** A time after the year 9999 broke `send` and `files`.

**Cause.** JSON cannot encode it.

**Fix.** Listed times are clamped.

**Cost.** None.

**Tests.** `TestTimeAfterYear9999IsListed`.
