# A second, cheaper model for JPEG scans

## Problem

Recoding takes 185 CPU s per GB at the station, with its check, and 100 at the base. During a contact on two cores it reached one file, and a base needs
five cores to keep up with one link of 400 Mbit/s. [An earlier rewrite](deferred-compression.md#the-jpeg-codec-did-not-get-faster) of the same model gained 0 to 5%.

## Options

Eight camera files, 11.1 MB, on one core of a 2.3 GHz Xeon VM that was busy. Times are the best of three, in CPU s per GB, without the check.

| model | ratio | encode, decode |
| --- | --- | --- |
| full, as released | 1.296 | 83, 100 |
| coefficients in zigzag order, contexts from a count and the neighbours' means, one FSE stream for each context | 1.235 | 68, 70 |
| the same with an `abs` that has no branch, which also gives the full model 5% | 1.235 | 55, 58 |
| **the Huffman symbols as they are,** contexts from the neighbours' sizes, values copied | 1.219 | 38, 40 |
| each cursor holds its next symbol | 1.219 | 38, 36 |
| the context ignores the zeros of the last symbol (chosen) | 1.218 | 38, 34 |

The second row was not committed. I had estimated 30 for it by counting dependent loads, but its loop compiled to 50 instructions for each of 2.3 symbols a byte. Go also emits a branch instead of a
conditional move when the result is used in an address. The Huffman symbols are only 1.5 a byte, need no coefficients, and lose little.

Splitting the symbols by context lets a library decode each stream at once, so the model's loop only pops a byte. The constants come from a hill climb on four of the files (1.212 to 1.229), and
three other files got 1.267. Predicting DC from one, two, three and four frequencies of each edge gave 1.224, 1.229, 1.232 and 1.235; it uses two.

**Assembly was not built.** The profile is spread over five loops of 7 to 24%, each a chain of dependent table loads, and every loop would need two architectures and a Go version.

## When a station uses it

It saves 18% in 72 s and the full model 23% in 185, so it saves twice as many bytes for each second. It cannot replace the full one, which the idle ratio of 1.44 needs.

- Only improvements use it: during a contact, or behind 10 minutes of work. The full model follows when nothing else is left. Bundles and deltas thus never have it.
- A flag in the manifest makes a base of 0.4.0 refuse it, and a station sends such files again if its base is downgraded. A station on trial does not write it.
- **The base's rate.** The base measures its coders and reports MB/s in its version label, because relays of 0.4.0 drop a report with a new field. I first meant to compare that with the link's rate.
  That would disable recoding on every ordinary link, although a second of contact is worth far more than a second of the base. So the station compares it with the base's mean intake, which
  covers all stations, and uses no model that would take half of the base's time. Neither threshold was tuned in the simulator.

## The mix over two hops

The model alone gained nothing: 37.7 s against 37.9, on a seed with much seismic data. The fast methods take 40 s per GB there, so two cores never reached a JPEG file. A log of the offers showed
why they had so little time: a new fleet queued each improved payload behind all others, and the link took the files that were about to be improved. With improved payloads first, the mix shrank
1.25 instead of 1.17 times on a busy VM. [The manual](../docs/measurements.md#contacts) has the final figure. On an idle VM, three new seeds took 2.0 to 2.5 s to accept, 16.3 to 16.8 for the first hop and
17.5 to 18.2 for the second, so 35 s is still missed. The second hop ends 1.2 to 1.8 s later than the first for the same bytes, with the base's decoding and read-back.

The slowest leg had been no input since 3bfd0dad, whose merge dropped it. It now has a test.
