# Retaining a duplicate destroyed the one named like its temporary file

**Found by.** An independent tester (a model), with the case `retained_duplicate_overwrites_other_file`.

**How it showed.** After the loss of the output disk and of its own store, a station sent `run.tmp` and `run` again. The base acked both, and `duplicates/` had only `run`.

**Cause.** [The retention of duplicates](duplicate-of-lost-file.md) reused the atomic write of the base's own files, which goes through `PATH.tmp`. In `duplicates/`, users choose the names.

**Fix.** The copy is written to `duplicates/.ID`, outside every station's directory, and renamed without replacement. The other callers of `copyContent` write only names that the base chooses.
After a crash the duplicate is not yet recorded, so its next attempt reuses the temporary name.

**Cost.** One more rename and directory sync for each retained file.

**Tests.** `TestRetainedDuplicateDoesNotOverwriteOneWithTheTemporarySuffix` and the case.
