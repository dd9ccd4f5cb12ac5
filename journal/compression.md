# Compressing files at the station

Superseded by [jpeg-recoding](jpeg-recoding.md), for JPEG files.

## Problem

Contact time is the scarce resource, and every byte travelled raw. In the simulator, 30% fewer bytes took `govan` from 25.3
to 19.5 h, more than any tuning of the scheduler. The budget was a tenth of one core for 400 GB a day, which is 21.6 s/GB,
including a proof that each chunk decodes.

The test data is 19 real files of nine kinds, 19.4 MB in all. Ratios below are content bytes per payload byte. CPU times in
this section come from an overloaded 2-core VM and only rank the options; [the last section](#speed) has the clean ones.

## What each step gains

| methods | all | miniSEED | SAC | SEG | acoustic sensing | TIFF, FITS | camera raw | text | s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zstd | 1.32 | 1.20 | 1.87 | 1.31 | 1.85 | 1.40 | 1.08 | 2.97 | 20 |
| and the shuffle and delta filter | 1.43 | 1.20 | 2.50 | 1.53 | 2.12 | 1.93 | 1.08 | 2.97 | 11 |
| and the Steim recoder | 1.48 | 1.61 | 2.50 | 1.53 | 2.12 | 1.93 | 1.08 | 2.97 | 14 |
| and its predictor for any array | 1.78 | 1.61 | 3.71 | 1.90 | 2.60 | 1.98 | 1.87 | 2.97 | 23 |
| **and prediction from earlier rows** | **1.79** | 1.61 | 3.72 | 1.92 | 2.62 | 2.04 | 1.91 | 2.97 | 25 |
| all of that without the filter | 1.78 | 1.61 | 3.72 | 1.92 | 2.41 | 2.04 | 1.91 | 2.97 | 27 |

The third row was the plan, and it meets the target of 1.45 by 2%, too little for other files. The Steim recoder needs a linear
predictor anyway, and most other instrument files are arrays of the same kind of samples. Giving it those arrays removed
another sixth of the bytes. The filter now wins only for 64-bit floats, some 24-bit formats and the headers of records.
It saves time over plain zstd because filtered data goes to the fastest level.

## The predictor

- **Any taps, by least squares.** One mechanism serves seismograms, images and interleaved channels: up to four groups of
  eight adjacent samples, at any lags. Row lengths come from correlating the signs of prediction errors, 64 per instruction.
- **A symbol and raw bits.** Each error is scaled by the recent mean error. Its top five bits or so go to zstd's Huffman coder,
  and the rest are noise. Huffman coding is about 1.3% above the symbols' entropy, or 0.8% of the output, so a range coder was not
  built. I expected this to beat the Rice codes of an earlier prototype on miniSEED. It only equals them, at 1.61: that
  prototype fitted a predictor to every 4,096 samples.
- **Floats** become fixed-point integers of up to 46 bits, and the bits beyond a float's precision are not stored. That
  covers counts stored as floats and true floats alike. Headers inside an array are no such numbers and fall out as literals, so
  no file format is parsed except miniSEED.
- **Calibrated floats.** The SEG-D file holds counts times a gain. Recovering the gain by intersecting intervals took its
  kind from 1.63 to 1.91. A Fairfield file that was not used in development went from 1.22 with the filter to 2.64.

| parameter | values tried | ratio of all | chosen |
| --- | --- | --- | --- |
| samples in the mean error | 16, 32, 64 | 1.793, 1.789, 1.785 | 16 |
| range of the symbol | 4, 8, 16 units | 1.788, 1.789, 1.788 | 8 |
| block length / observations per fit | 8,192 / 1,024; 16,384 / 512; 32,768 / 1,024; 32,768 / 512 | 1.794, 1.792, 1.793, 1.791 (miniSEED 1.617, 1.608, 1.606, 1.598) | 16,384 / 512 |
| zstd level for text | default, better, best | text 2.83, 2.97, 3.17 at 22, 34, 135 s/GB | better; `rsync -z` has 2.84 |

## What failed

- **Weights that ignore the predicted sample.** A SAC header in the first block then dominated the fit, and that file fell from
  5.9 to 2.8. Weights that always include the sample bias the fit. It now counts only when it is an outlier.
- **Choosing the sample format from an estimate alone.** It read IBM floats as IEEE floats, and little-endian pixels as
  big-endian ones at an odd offset. The best three guesses now go to a real trial on 26 KiB; SEG-Y rose from 1.50 to 1.61.
- **An unbounded mean error.** One header word that passed for a sample inflated the unit for hundreds of samples.
- **Trusting the sample about repeats.** A signal that repeats at a long distance came out twice as large as with plain zstd.
  S2's size estimate, my first guard, missed one such case in the tests. Hashing at two coprime strides finds it in 33,000 steps per MiB.
- **Storing every JPEG and video.** `rsync -z` gains 0.9% and 2.2% on them. The Go zstd leaves literals uncoded unless that
  saves a sixteenth, so a camera trap's JPEG had 1.020 against the C library's 1.048. A second Huffman pass gives 1.041. Chunks
  that gain under 0.8% are stored.
- **Coders in package variables.** zstd creates channels on first use, so a coder from one `synctest` bubble would crash the next
  test. Each store now owns a codec.

About 100 other files, from the test data of ObsPy and scikit-image, served as a check and not for tuning. In five of them the
chosen method was 2 to 4% behind the better of plain zstd and the filter, and in none further. Their miniSEED has ratios of
1.30 to 2.00. The two at 1.30 are noisy 200 Hz records, on which zstd gains under 1%.

## Where it sits

The manifest's size became the payload's, so relays, quotas and the scheduler needed no change. The chunk table is at the end and lists
only compressed chunks. A file without any is thus its own payload, which the station learns in one pass and the base renames without a copy.

The base checks an uncompressed file through SHA-256 checkpoints at the piece boundaries. A compressed file's boundaries are known only at its
end, and a second SHA-256 pass would cost a Raspberry Pi more than a CRC. So a CRC-32C, which can be joined from any segments, finds
a wrong piece, and the SHA-256 of the expanded file, read back from the device, decides.

Expanding in place, from the end, would need no second file, but every crash during it would cost the pieces. The base writes a second file
instead, and gives up the payload chunk by chunk only when the disk cannot hold both.

## Speed

On an idle 32-core EPYC VM, three runs each, in CPU s/GB for compressing and checking:

| | corpus | miniSEED | random bytes | ratio of all |
| --- | --- | --- | --- | --- |
| first version (254d802) | 24.6 to 25.5 | 51 to 54 | 0.80 to 0.92 | 1.792 |
| second version (7af4ff4) | 18.1 to 19.2 | 37 to 39 | 0.35 to 0.38 | 1.793 |

I had expected the idle VM to be much faster than the overloaded one. It was not, so the first version missed the budget. These
changes were timed only together:

- Prediction runs one group of taps at a time, with its coefficients in registers.
- Fitting took a fifth of the time. Arrays now fit one predictor per 65,536 samples, and a trial looks for rows only when it would otherwise lose.
- Steim words are packed, unpacked and predicted without a loop.
- Noise skips zstd, unless a probe every KiB finds text or padding.

More effort buys little, because the samples are mostly noise. Eight times the observations and 64 taps instead of 32 raise miniSEED from
1.608 to 1.620, and finer coefficients gain nothing.

The pipeline of 2 GB of random files, in seconds, with six runs of each version in alternating pairs:

| | acceptance, median | total, median (range) | total, mean | CPU, median |
| --- | --- | --- | --- | --- |
| before compression | 0.67 | 5.6 (5.4 to 6.0) | 5.65 | 14.5 |
| first version | 0.88 | 5.9 (5.7 to 6.2) | 5.93 | 17.3 |
| before compression, again | 0.77 | 5.7 (5.4 to 6.2) | 5.75 | 13.8 |
| second version | 0.81 | 6.1 (5.3 to 6.2) | 5.92 | 16.2 |

A random file changes only acceptance, which now takes 0.04 s longer, or 1% of the total. The totals differ by 3% in their means and 8% in their
medians, within ranges that coincide; the second version also had other changes. rsync took 11.0 s (11.0 to 11.5), so the pipeline is 1.8 times as fast
as rsync, and 1.95 times without compression. Both miss the target of 2.
