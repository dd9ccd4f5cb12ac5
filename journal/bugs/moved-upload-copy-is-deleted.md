# The base deleted an upload copy that it had moved on a full disk

**Found by.** A model, by reading `selectUploadSource`. A Go test confirmed it. There is no case with real processes.

**How it showed.** A hook deleted its file and was interrupted. The disk had no room to duplicate the upload copy, so the base renamed it to `run/NAME`, and that run failed.
After a restart the base deleted the file, and never uploaded it. The same happened without a restart if a newer version arrived.

**Cause.** A start took a directory without `copy` for obsolete. A retry looked only for the present name of the file, which changes when it is superseded.

**Fix.** Both also look for the content under the two names that a run can have. A read error keeps the file.

**Cost.** None. On a full disk, a second interrupted run that deletes its file still takes the base's last copy.

**Test.** `TestUploadCopyThatWasMovedOnAFullDiskIsUploaded`.
