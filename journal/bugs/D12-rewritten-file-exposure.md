# A rewritten file was exposed only by its growth

**Found by.** Entry 25 of the answers report, by an independent tester (a model).

**How it showed.** A delivered file of 10 MB was replaced by other content that was 100 bytes longer, and a full station refused it. `status` counted 100 exposed bytes.

**Cause.** The watcher subtracted the newest version's size from any longer file, without evidence that the file started with that version.

**Fix.** It subtracts only after it has hashed the file's start. A waiting file that is longer than its version gets one such comparison, and
counts whole until then. A seen overwrite repeats it, and so does each attempt to accept the file.

**Cost.** One more read of the old bytes for each appended version and each start. A file whose header changes counts whole.

**Tests.** `TestRewrittenFileIsExposedWhole` and `answers/exposed_bytes_omit_rewritten_file`.

**Rejected.** The comparison of the acceptance alone would have passed the case, but a growing file waits up to `max_delay` for that. The samples that detect
appends do not help, because the watcher has none of a file that it has accepted and forgotten.
