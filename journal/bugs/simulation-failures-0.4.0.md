# Simulated histories that still fail (open)

A sweep of the seeds 3100000 to 3123999 at cbb549c failed 5 of 24,000. They replay only at that commit.

| Seeds | Rule | What the trace shows |
| --- | --- | --- |
| 3108625, 3110774 | A protected file survives its station | The station and every holder of a delta's predecessor are lost. That appears to exceed the loss tolerance, but the check counts only the losses among the delta's own holders, which is also all that `files` lists. [A delta is no longer `protected`](D7-delta-needs-base-disk.md#only-a-whole-payload-is-protected). |
| 3103351, 3106706 | A file is delivered once | A second `send` with higher options gives the file a second ID, and the base loses its output disk. The operator had asked for the repeat, and [the check recorded that too late](recover-request-recorded-late.md). Fixed. |
| 3113654 | The same, with three IDs | The same cause. |

Three of 15,965 histories at 82af0bb failed for reasons that nobody has fixed. In 3024571 `recover` does not finish, and in 3024768 the base drops a piece; neither cause was found. In 3016315
`backup` refuses a new base whose disk filled before it had written `index.log`.

`TestPromisesHoldUnderFaults/seed_2` saw one file three times in 1 of 8 runs at 747c193. That commit had an automatic resend for B11, which caused the traced ones of 31 repeats in that sweep and is undone. The run itself was not traced.

At 364869d, 4 of the seeds 4100000 to 4114999 failed. I read only excerpts of their traces.

| Seed | Rule | What the trace shows |
| --- | --- | --- |
| 4103022 | `recover` finishes | The base loses its disk and is then restored. A resend was expired at the station, and one version stays unconfirmed. |
| 4103959 | A file is delivered once | The station loses its store four times, and accepts one watched version under two IDs. |
| 4104655 | A push reaches each recipient | The only relay with the push has a flipped byte in it, and the base is restored. The narrowed `lost-push` probably counts that relay's later contact as a new copy. |
| 4111742 | The hook gets every file | The hook fails, and the base is restored twice. It resembles [B11](B11-hook-for-unrecorded-delivery.md). |

At e2945d9, 2 of the seeds 4200000 to 4208999 repeated a file: 4204281 and 4207331. I did not read their traces.
