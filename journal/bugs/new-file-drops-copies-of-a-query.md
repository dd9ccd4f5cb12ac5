# A new file dropped the second copies that a pattern requested

**Found by.** A model, by reading `IsResendRequested`. A Go test confirmed it. There is no case with real processes.

**How it showed.** A base that has lost its history asks for files by a sealed pattern. A full station dropped the copy of a matching file for a new one, and could not resend it.

**Cause.** [The rule that spares requested copies](A3-new-file-drops-requested-copies.md) knew only requests by ID.

**Fix.** It also spares the matches of each open query. Until the station has resolved a query, which it does again after each start, every file of the query counts as a match.

**Cost.** A station that is full of copies can refuse a new file between the arrival of a query and its resolution.

**Test.** `TestNewFileDropsNoCopyThatAQuerySelects`.
