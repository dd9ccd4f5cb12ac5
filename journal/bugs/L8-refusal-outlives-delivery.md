# L8: a refused `send` stayed listed after its delivery

**Found by** an independent tester (a model): entry 15 of the ingest report.

**Symptom.** A full station refused `send` of a watched file. The watcher delivered it later, and both ends still listed it as refused.

**Cause.** Only a successful `send` cleared a refusal.

**Fix.** The periodic check of the refused sources also clears a refusal whose path has a version that was accepted since, and is
at least as new. That covers every way of acceptance, and a crash between the acceptance and the saving of the table.

**Cost.** One lookup per refusal and check. With 10,000 refusals, clearing one takes up to two minutes.

**Tests.** `TestRefusalEndsWhenAWatcherAcceptsItsFile`, and the entry's case.
