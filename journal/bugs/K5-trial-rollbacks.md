# K5: a power cut rolled a good binary back, and a converted store prevents a rollback (partly open)

A model found both in the journal ([thirty-day-run.md](../thirty-day-run.md), [push-trials.md](../push-trials.md)).

A binary is kept 30 s after its first contact. If the power failed within those 30 s and returned after the deadline, the node rolled back with
"had no contact", because the contact was known only in memory. The first contact now durably removes the deadline. The binary must still last
for 30 s after a contact, and the limits on its uptime and its early stops remain. Accepting it at the first contact would keep one that crashes in
every contact. Test: `TestContactEndsTheDeadlineOfATrial`.

A binary that converts the store and then has no contact cannot be rolled back. No change to the previous binary can help, since it cannot read
a format that does not exist yet, and a copy of the store would lose the files that were accepted during the trial. The later release has to write the old
formats until its trial ends. `TestBinaryThatConvertsTheStoreIsRolledBack` shows it as a known bug.

The present formats did not show that problem in one run with real processes. A station and a relay went from release 0.3.0 to this code and back twice, with pending,
growing and refused files, and every remaining source was delivered.
