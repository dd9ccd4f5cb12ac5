# The link of a growing file with a long path stayed

**Found by.** A tester (a model), with `content/long_growing_path_is_never_removed`.

**How it showed.** A link whose absolute path exceeded 4,095 bytes stayed in `growing/` after the delivery.

**Cause.** `createLink` links relative to a directory, but `removeLink` passes the absolute path.

**Fix.** No such link is created, and the file's location is its basis, as on a file system without hard links. The first guess was a confined removal, but `Tree.Remove` removes only directories.

**What remains.** A link that an earlier release has created stays.

**Tests.** `TestGrowingFileGetsNoLinkThatIsTooLongToRemove`.
