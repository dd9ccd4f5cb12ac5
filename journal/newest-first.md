# Let fresh files overtake a backlog

## Problem
After the 30 days of `blackout-30`, the base sees nothing new for over two weeks: the median fresh byte takes 400 h. The drain itself
is within 9% of `cgr`, so only the order is wrong. `byte_p99` rewards exactly that order, which is why no tuning found it. The
simulator therefore got three measures of its own: `fresh_byte_p50_s`, `fresh_byte_p99_s` and `drain_s`.

## Options
An earlier prototype tried the first three.

| option | result |
| --- | --- |
| Files older than 5 days count as new, with half the weight. | Fresh median 54 h. The blackout's last five days count as fresh, and go first. |
| The same with a tenth of the weight. | Spare copies of fresh files cut the drain from 764 to 576 GB a day. |
| The planner is told when the blackout ended. | 15 h, but no node is told that. |
| Find the gap in the station's published visits. | Not built. 128 visits cover 3 days of `govan`, and a backlog can also come from full relays. |
| Strictly newest first, with no ageing. | Not built. A fresh file on a stalled vehicle would never gain a backup. |
| **The station publishes the end of its backlog.** | See below. |

The chosen rule has two parts. A file without a first copy counts as new, and equal ranks go by descending ID, so the order holds for
files that are seconds apart too. Once any such file has waited 2 days, the station publishes the present time, and every earlier file
counts as new with half the weight at every holder. The hint is needed because relays would otherwise unload the old files first.

## Result
`blackout-30`, seeds 11 to 40, files merged to 4 GB, commit a00e0c5c with and without `--backlog-order newest`. Nothing was tuned: the
weight is the prototype's.

| measure | oldest | newest | worst fleet |
| --- | --- | --- | --- |
| fresh `byte_p50` | 400 h | 14.1 h | 18.3 h |
| fresh `byte_p99` | | -90% | -87% |
| time until 99% of all bytes have arrived | | -1.4% | +1% |
| `byte_p99` of all files | | +62% | +68% |

The last row is the price: the oldest files now come last. The prototype drained its backlog oldest first and paid less, but "newest"
should mean the same for the backlog as for the rest.

## Traps
- Equal gains differed in their last bits, because they are multiplied and divided by k. That reordered files of different sizes, so
  these gains are rounded.
- Holdings give the time of acceptance to 256 s, so a relay needs the sequence number to order a burst.
- At a saturated base, a pure "minus age" would put such a station behind all others. Its new files rank like day-old ones instead.
