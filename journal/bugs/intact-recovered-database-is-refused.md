# An intact database is refused for a partial checkpoint

**Found by.** A tester (a model), with `content/intact_recovered_database_is_refused`.

**How it showed.** `send` failed for an unchanged database whose recovered log sets a value and reverts it.

**Cause.** `compareFrames` takes a frame that equals the database's page for a copied one.

**Open.** No fix was implemented. The log lacks the earlier content of a page, so a reverted page and a copied one look the same. Accepting both would deliver torn databases, whereas the refusal ends with a complete checkpoint.

**Tests.** The case is an expected failure.
