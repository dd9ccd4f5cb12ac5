# Reservations of uncompressed sizes drop copies and refuse files (A4, E12)

Independent testers, both models, found this in entry 3 of the content report and entry 10 of the ingest report. A preallocated
file of 95 MB that compresses to 505 kB made a half-empty station drop nine of ten second copies. One `send` of 30 text files
had 25 refused while 9% of the quota was in use.

An acceptance reserved its uncompressed size whenever that fitted with the copies counted as free. Copies were dropped for the
reservation before a byte was written, and concurrent acceptances were refused because of it.

An acceptance now reserves its whole size only in space that is really free. Otherwise it waits until no other reservation is
open, and then reserves an estimate of its payload. An urgent file tries its estimate first, and waits only instead of a refusal.

Waiting only after a refusal, as the report proposed, is not enough. The later files reserve estimates in the space that the
first ones leave, an estimate that is a little low cannot be extended, and the file is refused halfway. Choosing and reserving
also had to become one step, or concurrent acceptances all saw the same free space.

Cost: at a station that is nearly full of files or copies, files that do not fit uncompressed are accepted one at a time.

Tests: `TestCompressibleFileDropsNoCopy` and `TestConcurrentCompressibleFilesAreNotRefused`, and the cases
`content/compressible_file_drops_second_copies` and `ingest/send_refuses_at_nearly_empty_station`.
