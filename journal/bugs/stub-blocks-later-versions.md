# A hook's stub kept every later version from its path

A tester, a model, found this as entry 4 of its report on hooks (`test/cases/uplink/stub_of_hook_blocks_later_versions.py`). The documents let a hook leave a stub or a link. The next version then went to `versions/`
with `path_conflict` and was uploaded as not current, so the archive kept the first version at the real path. `verify --ignore-missing` and `recover` called the stub damaged.

The base accepted the stub after the run and kept no record of it, so it later looked like a user's edit.

The base now records each stub with its size and modification time. A new version displaces it to `versions/`, under the name of its own version, and `verify` reports it as missing, like a moved file.

My first version recorded only the file's ID. A second tester, a model, showed that a user's own file in place of the stub was then displaced without a warning, and so was a file to which a user had appended during
a run. The attributes settle the first. For the second, a file that starts with the delivered bytes is no stub. Any other edit between the hook's last read and its exit still looks like one.

The same tester sent a version between the stub and the hook's exit, and it conflicted. It now waits for the run (`TestVersionThatConflictsDuringARunWaitsForItsEnd`).

Each stub costs [a record](restored-base-forgets-stubs.md) and its fsyncs, and its path is absent for a moment during the replacement. A stub conflicts as before if it predates this fix, or if a storage manager rewrites it.

`TestNewVersionReplacesTheStubOfItsHook` fails without the fix, and `TestUsersFileIsNoStub` with the first version.

## A run that is interrupted after it has left its stub

A tester, a model, restarted the base at that moment (`uplink/interrupted_stub_hook_blocks_later_versions`). The file was never archived, and its next version conflicted. The base used an
[upload copy](B4-forgotten-uploads.md#the-interrupted-run) only if the path was absent, and took a hook that leaves stubs for one that keeps its files. It now asks whether the path still has the content,
so such a hook gets copies too, at the cost of one more write of each file.

The repeat settles the upload, but not who wrote the file at the path. I considered trusting any change during an interrupted run, as for a successful one. But during an outage a hook hangs
until its timeout for most of the day, so a user's edit would often become a stub. Two narrower rules apply instead. An empty file or a link has no data of its own, and is a stub at once, before any delivery can
conflict with it. Any other file is a stub if the repeat leaves one of the same type and size. A stub whose size varies between two runs therefore still causes a `path_conflict`, and so does a non-empty one for a version that arrives before the repeat.

`TestInterruptedHookThatHasLeftAStubRunsAgain` and `TestFileThatChangedDuringACrashIsUploadedFromItsCopy` fail without the fix. `TestRepeatedRunIdentifiesTheStubOfTheInterruptedOne` has the second rule.
