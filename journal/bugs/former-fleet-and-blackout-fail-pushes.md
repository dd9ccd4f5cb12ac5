# A former fleet hid results, and a blackout ended the wait for space

An independent tester (a model) gave the first as a lead in its report on pushes. A node reports the 256 results with the highest sequence numbers. After a move to a new
fleet, whose numbers start at 1, those of the old fleet displaced the new ones, so a staged upgrade would never be released. The node now counts the pushes of its former
fleet, and omits them from a full list. Forgetting them was simpler, but a node that returned to its old key would apply them twice. Release 0.3.0 recorded no fleet, so this does
not cover a move that it made.

The second has the cause of entry 5 of that report. A push that lacked space was refused 14 days after its creation, and so at the first attempt after a long blackout,
which is when a station is most likely to be full. The 14 days now begin when the node starts to wait.

Tests: `TestResultsOfAFormerFleetDisplaceNoNewOne` and `TestPushFromBeforeABlackoutWaitsForSpace`. Neither fault was shown with real processes.
