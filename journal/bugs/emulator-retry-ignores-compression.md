# The emulator never retried a compressible file

**Found by** an independent tester (a model): `emulate_never_retries_compressible_file` in the volume report. A refused file of
4 MB that compresses to 2 MB was never offered again to an empty station with a quota of 3 MB.

**Cause.** `retryRefusedFiles` compared the uncompressed size with a quota of compressed bytes.

**Fix.** It divides the size by the scenario's `compression_ratio`. Content that compresses without a stated ratio is still
judged by its full size.

**Test.** The case of that name.
