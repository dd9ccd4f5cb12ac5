# One memory budget, and one order for a station's disk

## Memory

A burst beside 60 relays took a station 725 MB on eight cores. `measure.py peak-memory` reproduces 558 MiB. Of 344 MiB of live heap, eight coders had 201, and the rest was small files,
spool segments, chunks, spans and passes. Each had a limit of its own, and those add up to 240 MiB before the first coder. Garbage and free pages took another 180.

| option | verdict |
| --- | --- |
| Lower every limit | Not built. Passes alone need 84 MiB on a hard disk, and four coders 96, but rarely at once. |
| One semaphore | Not built. A pipeline holds chunks while it waits for a segment and the reverse, and a stalled link would hold memory that others wait for. |
| **Accounts in an order, which never wait for each other** | Chosen. An empty account always gets its minimum, and claims what it lacked. Later accounts shrink by that as their work ends. |

| change | peak RSS in MiB, one run each |
| --- | --- |
| before | 558 |
| a budget of 136 MiB | 274 |
| and a soft limit for the runtime, which follows the live heap | 229 |
| a budget of 144 MiB, with coders before segments, on an idle VM | 242 |

**The price.** A station has at most four coders, and one while parity passes run. A half-full station compresses at once, and took that burst in 46 s instead of 15. A smaller coder is the next gain: 10 of its
24 MiB are samples as `int64`, and 6 are copies of a JPEG scan. Passes also claim 84 MiB on flash, where they need a quarter.

**Idle coders once kept their memory until the next maintenance call.** A parity pass within that second got 28 of its 32 MiB and became two passes, with 22 reads instead of 18. That needed four coders at once in the
acceptance before it, so `TestParityCache` failed in 18 of 30 runs with 32 threads, and in none with 1 or 4. An account that would get less than it asks for now first frees the idle coders.

The version table's cache and the blocks of sources that are still being written are outside the budget. With 60 contacts at once on an overloaded VM, a station reached 257 MiB, after which the limit's share of
garbage went from 20 to 10%.

## The disk

On 62 machines, a station with a capped disk then delivered 23 MB/s of a limit of 62. `measure.py overload` reproduces that on the emulated disk, with six relays at a time for 4 s each. Its figure is the
content that was accepted and has left once. Each row adds one change, in one run on a busy VM.

| change | MB/s |
| --- | --- |
| none | 5.8 |
| later copies wait while acceptances wait for the disk | 8.3 |
| no compression at once because of a rate that contention had lowered | 8.7 |
| writes take turns with reads, one at a time | 20.6 |
| while later copies wait, the rest of a first copy brings no parity along | 22.1 |

- **Contention looked like slow hardware.** Starved writes made the disk seem slower than the coders, and starved contacts made the link seem slow. The station then compressed, or even recoded, each file at once with
  one coder. The disk's rule now applies only without a contact, and a link's rate is that of its fastest visit.
- **The first change overshot.** With the passes gone, up to ten queued writes left reads a third of the disk, and a window of 4 s ended before one piece of 31 MB had left. A cut piece counts for nothing at another relay.
- **Acceptance as a member of the [turns](turns.md)** was not built. It would occupy the only slot, and first copies would wait too.

The disk's limit is about 45. It is 98% busy, with 27 seeks and 7 flushes a second, many of them for the ledger's flush at the start of each contact. A parity piece that replaces a lost one still reads the whole file.

## The peak on real content

On separate machines a station peaked at 330 MB. I suspected huge pages, because the peak had 35 MiB more of them. A sample of the runtime's counters every 50 ms showed two other causes.

| cause | change | peak RSS in MB, one run each |
| --- | --- | --- |
| | none | 314 to 330 |
| Above a live heap of 173 MiB, the soft limit gave up and rose by 50 MiB in one step. | The limit is continuous, and recycled buffers yield first. | 304, with about 280 outside one second |
| A coder that has seen every format holds 30 MiB, and the budget counted 24. | It counts 30, of 152 MiB. | not run on that load |

Spans also take a quarter more than they count, because a buffer of 4 MiB and a few bytes is rounded up to 5.

**Later copies now also wait while an acceptance lacks memory for a coder.** Before, only a busy disk suspended them, and an acceptance with one coder never keeps the disk busy. I made this change together with
[the clock's](full-size-runs.md#bytes-again), and did not measure it alone.

### Floors

The whole reference day showed 281 MiB again. The heap at that peak had a parity pass of 80 MiB, spans of 42, cached pieces of 22, and a coder and an acceptance of 44. The pass had taken all that was
free at one instant, and the floors of the other accounts then came on top. An account that is in use now keeps its floor free, and the cached pieces have one.

| build, one run each on that load | length in s | peak RSS in MiB | samples of 50 ms above 257 MiB |
| --- | --- | --- | --- |
| ebd83c81 | first 2,846; all 8,170 | 281 | 70; 2,629 |
| floors (7b195a9b); relays on 8 machines | 715 | 263 | 0 |
| floors, and a soft limit of 200 MiB instead of 208 (not committed) | 586 | 281 | 7 |

**The target is still missed.** The first build was above it for two minutes in all, and the later runs are too short to show that the floors help. In the last, the live heap rose from 182 to 204 MiB within one sample, and was 192 three samples later.
I infer that a collection counts both a pass's released buffers and their successors. The soft limit follows that figure, so it returns no pages just then. Buffers outside the Go heap would avoid
this, but every use after a release would then be a crash. 35 MiB of the RSS are pages of the executable.
