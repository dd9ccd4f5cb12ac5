# Keep the incomplete holdings of a file disjoint

## Problem
With 800 MB files on 5 GB contacts (the workload of `TestDuplicatePieces`), 2.0% of the files reached the base as k or
more pieces with fewer than k distinct indexes. The limit is 1%, and the test had been eased to smaller files.

[The earlier entry](link-and-disk-price.md) blamed cuts that the sender had not heard of. That was a wrong guess. Listing
every transfer of the 40 affected files of seeds 1 to 3 showed that in about three quarters of them a carrier had copied
its own incomplete holding to another carrier. The rule "forward an incomplete holding only once" permitted that one copy,
and two copies of 8 to 15 pieces are enough. In several others a complete holder hid the incomplete ones: every index
was then known to be forwarded, so each cut again left the lowest.

## Change
A relay first sends the indexes that are in no *incomplete* holding, its own included, of a relay as close to the base as
the peer. The others follow only if they complete the file on the peer, or if the file is overdue.

| seeds 1 to 8 | files with duplicates, mean (worst) | `byte_p99` | `byte_p50` |
| --- | --- | --- | --- |
| before | 2.04% (3.2%) | 116.4 h | 58.8 h |
| disjoint incomplete holdings | 0.35% (0.7%) | 116.0 h | 60.8 h |
| the same piece counts, with random indexes | 1.15% (1.5%) | 118.0 h | 60.6 h |

On `funnel` with files merged to 1.5 GB, seeds 1 to 3, the share fell from 0.94% to 0.04%.

The rest are simultaneous transfers that are both cut, cuts that the sender has not heard of, and third incomplete copies of
one set of k indexes.

## The test's control
With the final ranking, seed 1 gave 4 such files and 6 with random indexes, which failed the control's "over 1.5 times".
Seeds 1 to 8 give 20 and 84. Counts that small need several seeds, so the test now applies the 1% limit to each of three,
and requires a factor of 2 between their sums.
