# Watch patterns missed names in Unicode's decomposed form

**Found by.** The tester of the clients (a model), with the case `clients/decomposed_name_escapes_ignore`.

**How it showed.** A directory whose accented name was written by macOS escaped `ignore`, so its files were sent and `remove_when` deleted them. A rule's priority was missed likewise.

**Cause.** Patterns were compared by code points. An editor writes an accented letter as one, and macOS as two.

**Fix.** Patterns and paths are both normalized to NFC for the comparison. Delivered paths keep their bytes.

**Cost.** A pattern can no longer select only one of two names that look the same.

**Tests.** `TestPatternsMatchEitherUnicodeForm`, in both directions.
