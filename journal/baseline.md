# The baseline commit

Later versions are measured against commit `46029e753a8ebce79e0f96deed24c8447736ef1c`, which the tables call
`baseline`. It is the first commit on which the whole process-level suite was run after the demo,
`smoke`, two days of `govan` and the 4 GiB + 1 B transfer had each passed.

It has the policy `first`, sends payload inside TLS, reads one file at a time per contact, and does
all public-key work on the contact's event loop.

It is not a naive version. The stores were designed for the throughput targets from the start, so
it already has pack files, group commit, direct I/O and BBR. The gains of those are measured in
their own entries, and are not part of any comparison with `baseline`.
