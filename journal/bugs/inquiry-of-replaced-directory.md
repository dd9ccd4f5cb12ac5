# An inquiry stayed pending after its source had changed type

A tester, a model, found this in 3 of 36 runs of its history check (seeds 91104, 91302 and 91305), and reduced it to the case `inquiry_of_replaced_directory_never_settles`. A station with a new store asks whether the base has an old
watched file. Before the answer, that file becomes a directory, or its directory becomes a file. It then stayed `reconciling` on every node, and `wait --until delivered` never succeeded.

## Cause

The station abandons an inquiry whose source is gone, but recognized that only by `ENOENT`. It took `ENOTDIR` and "not a regular file" for temporary errors, and retried every minute. The logs of all three runs have one of those two.

## Fix

`openInput` reports both, and a loop of symbolic links, as a missing source. That also covers its other callers: a delta without an intact copy now becomes `source-lost`, and the restore of a lost version backs off.
An error that says nothing about the file, such as a denied permission or a timeout, is still retried. An inquiry has no content, so abandoning it deletes no copy.

## Tests

Both rows of `TestInquiryIsAbandonedIfItsSourceChangesType` fail without the fix.
