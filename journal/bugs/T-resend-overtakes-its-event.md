# A requested repeat appeared before the trial had recorded its request

`TestPromisesHoldUnderFaults/seed_2` reported a repeated delivery in 1 of my 16 two-core runs at 9e636f7.

I first suspected the base of asking for a superseded version by itself. But the trial's operator had requested the path, while only its
older version was delivered. The trial records that fact after the command and a collection of the output tree, which took 6.5 s together.
The repeat arrived after 5.6 s, and the checker counted only the requests that were recorded before it.

The request now counts from the event that precedes the command. It still permits one repeat of each earlier version, and none before
the command. `TestCheckerJudgesExampleHistories` has both orders.
