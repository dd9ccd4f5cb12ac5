# A new relay ended a catch-up without the files that the base knew

**Found by.** A model, while it fixed [a related bug](relay-of-other-station-ends-catch-up.md). A Go test confirmed it.

**How it showed.** A new relay went from a restored station to the base and back. The station then listed no lost file, although the base had had the name of one.

**Cause.** The base keeps a lost store's catalogue, but returns it only in a direct contact. Its holdings name only files of which it has pieces.

**Fix.** The base adds the IDs of that catalogue to its `StagedFiles` hint, in the contact that reports the restore.

**Cost.** An ID set per restored station, until the files are settled. **Left.** Released relays drop that hint. Nobody lists the path of such a file before its expiry.

**Test.** `TestNewStoreLearnsOfLostFilesFromTheBase`.
