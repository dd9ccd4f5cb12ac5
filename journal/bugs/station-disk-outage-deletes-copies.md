# A short outage of the station's disk deletes its second copies

An independent tester, a model, found this in entry 1 of the load report. A few seconds of read errors during the scrub, which
runs after each start and weekly, made the station delete its intact copies of delivered files that were not archived.

A read error marks a source as lost until a retry a minute later. The collection of settled sources kept only copies without
such a mark, so it deleted the spool files before the retry.

A copy now goes only if its payload has failed its hash in a salvage, or if its spool file was already missing at the start.
The cost is that an unreadable copy keeps its space until it is archived or dropped for a new file.

Tests: `TestCopySurvivesAnOutageOfTheDisk`, and the case `load/station_disk_outage_deletes_second_copies`.
