# One owner for a contact's state; slow links; preemption

## Problem
The reader and the event loop shared one mutex, which the reader held while it wrote blocks to disk. Two faults were in
the same code. At 56 kbit/s a block takes 37 s, and the stall timer counted whole blocks, so nothing was ever kept. An
urgent file waited behind the whole of a 40 MB file at 1 Mbit/s.

## Ownership
| option | outcome |
| --- | --- |
| Pass every frame to the loop. | Not built. [pipeline-speed.md](pipeline-speed.md) moved away from it, because blocks then leave the core's cache. |
| Keep the mutex, and release it around writes. | Not built. The writer's state would change hands in the middle of a message. |
| The reader owns the piece that is arriving, and sends everything else to the loop. | Chosen. The protocol state has no lock. |

Each control message now costs a channel send. That was not timed on an idle machine.

## Slow links
These are the bytes that a relay kept in 100 s on a link that the kernel shaped to 56 kbit/s.

| change | kept |
| --- | --- |
| released | 0 |
| any byte but a heartbeat resets the stall timers; a write may take 60 timeouts | 338 kB |
| also, payload that the peer's TCP acknowledges counts as a sign of life | 673 kB |

The second row looked complete in simulated time, and was not. On real TCP the sender's read timed out after 48 s. The
likely cause is that the acknowledgements of the receiver's heartbeats queue behind payload. Counting every acknowledged
byte would keep a contact with a stopped process alive, because its kernel acknowledges heartbeats, so progress must be
512 bytes in 2 s.

## Preemption
| option | outcome |
| --- | --- |
| Offer a few pieces at a time. | Not built. A piece of a 4 GB file takes 33 minutes at 1 Mbit/s. |
| A new frame that interleaves requests. | Not built. Released peers would end the contact. |
| Abort the requests ahead, with the existing frame. | Chosen. Receivers already keep and resume a cut piece. |

With it the urgent file left within 1.3 MB of the contact's start. The abort waits a second, so a fast link never aborts.
A file that the policy has put ahead of urgent ones on purpose is not aborted, or its share would starve. A request
that is still computing its first block cannot be aborted.

## Memory with eight contacts
Each contact read five requests at once. Now it reads one, and all contacts share four more. These are peaks while one
node sent 12 MB files to eight relays at 1.5 MB/s each, in single runs.

| sender | before | after |
| --- | --- | --- |
| relay | 173 MiB, 86 descriptors | 93 MiB, 46 |
| station, computing parity | 574 MiB, 94 | 276 MiB, 52 |
