# The simulation reported a requested delivery as a repeat

A sweep at cbb549c found this in the seeds 3103351, 3106706 and 3113654, and a model traced them. The fault was in the check, and the product is unchanged.

In each history a second `send` with higher options gives a file a second ID. The base delivers the first ID, and loses its output disk before the upload. The restored base holds the second ID back.
One `courier recover` then resumes delivery and requests the lost file, and the second ID [answers that request](duplicate-of-lost-file.md) within 100 ms.

## Cause

The simulation recorded the requests of `recover` when the command had ended. It assumed that an answer needs a contact, which has been false since a staged duplicate can be one.
The check therefore saw the delivery before the request that P2 requires for it.

| Seed | Last event before the request | Second delivery | Request recorded |
| --- | --- | --- | --- |
| 3103351 | 126 | 136 | 137 |
| 3106706 | 157 | 162 | 166 |
| 3113654 | 110 | 113 | 119 |

The third ID of 3113654 looked like another cause. It is the station's own answer to the same request, which the base rightly drops.

## Fix

The event now says when the command sent its first request. It permits the same number of deliveries of the same IDs as before, and none that precedes the request. The three seeds pass, and their events are otherwise identical.
As a control, I let that run of `recover` decline the resend. All three then pass under the earlier rule too.

Dropping the second ID in the product would also have passed. It would discard bytes that the operator has just asked for, and that the station may no longer have.

## Tests

`TestScenarioHeldSecondIDAnswersARequestDuringRecover` fails with the earlier rule. Its rows without a request confirm the base and require that the second ID is not written.
The example "repeat precedes the request" shows that the rule still rejects an earlier repeat.
