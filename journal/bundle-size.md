# How large a bundle is, and when bundling starts

## Problem

Bundles had up to 64 MiB and started at 256 pending files. Neither number had been measured. Half of the stations of a fleet with a million files a day accept under 2,000 a day,
so many files could still travel alone. And no member arrives before its whole bundle, so a large one can delay files.

## Method

`courier simulate` with `--single-count`, `--bundle-size` and `--member-size 1B`, which turns bundling off. Each figure is the mean change over the fleets, with its standard error.

| fleets | description |
| --- | --- |
| fast | `bench/scale/count.toml` with 6 stations, 24 vehicles and one gateway, seeds 1 to 8. The links have 100 times the rate that the load needs. |
| tight | the same with `rate_factor = 1`, seeds 1 to 6 |
| presets | `govan`, `three`, `weather`, `chain`, `shared` and `convoy`, seed 31, two offered days, without `--merge-below` |

## The threshold

Against 256:

| threshold | control bytes: fast; tight; presets | `byte_p99`: fast; tight; presets | urgent p99: tight |
| --- | --- | --- | --- |
| **64** | -16%; -14%; 0% | 0.0%; +0.4% ± 1.0%; +0.1% ± 1.0% | +0.1% |
| 16 | -18% | 0.0% | |
| 1 | -19%; -17%; 0% | 0.0%; -0.2% ± 1.1%; -2.5% ± 3.0% | +0.2% |

Without bundles the tight fleets have three times the control bytes, so most files were members already. 64 takes nearly all of the remaining gain, and still leaves a
small station without a version table.

## The size

On the tight fleets, against no bundles:

| a bundle is full at | `byte_p50` | `byte_p99` | urgent p99 | control bytes |
| --- | --- | --- | --- | --- |
| 64 MiB, as simulated until now | +16% | **+32% ± 5%** | +0.5% | -67% |
| 64 MiB, or less after cut contacts, as in the daemon | +5.0% | +4.7% ± 1.0% | +0.5% | -67% |
| 1/16 of the backlog, at least 1 MiB | +1.6% | +3.9% ± 1.0% | +0.6% | -67% |
| **1/64, at least 1 MiB** | -0.9% | +1.5% ± 0.6% | +0.5% | -66% |
| 1/64, at least 256 KiB | -1.9% | +0.5% ± 0.3% | +0.6% | -66% |

The simulator had lacked the limit for cut contacts, and has it now. A fixed 1 MiB would do as well here, but it costs the presets 18% more control bytes, and a backlog of 1 TB a million bundles.
With 1/64 their number grows with the logarithm of the backlog: 64 at 64 MiB, and 330 at 4 GiB. The last row lost because each bundle is a commit at the station, and a signature, a key
and a staged file at the base. A file of over half a bundle travels alone.

With that, the threshold of 64 and later changes of the scheduler, the tight fleets were at +2.8% ± 0.8%. The floor is therefore 256 KiB once a recent contact was cut, which gives
**+1.5% ± 0.4%,** an urgent p99 of +0.5% ± 0.2%, and 71% fewer control bytes. Just before that last step, the presets had a `byte_p99` of +1.2% ± 1.3%, an unchanged urgent p99, and 17% fewer control bytes.

## What the lower threshold exposed

Two fault cases had never had a member, and failed. Members took every inode of the base's disk. And the log of the version table grew to over 1 MB for 80 rows, on a station with a disk of 3 MB.
Both are fixed.
