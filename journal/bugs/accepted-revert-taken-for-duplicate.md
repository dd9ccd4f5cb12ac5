# `confirm --accept-versions` made a revert a duplicate

`TestPromisesHoldUnderFaults/seed_2` failed once in CI. A path had the contents A, B and A. The station lost its store, and the base was restored to a history with only the first A, so B was an ack without a row.
The second A waited, rightly. The operator's acceptance then covered the recorded A too, which made it count as the current version, and the revert was dropped as its duplicate. The path kept B.

Before the [import](../restore-by-import.md), such a file was decided on arrival, and so before any acceptance. Now an acceptance says nothing about the versions between the recorded one and a candidate. The cost is
the documented one: after the loss of both stores, a file that is sent again can be delivered again. The exhaustive check of the rule had not found this.
