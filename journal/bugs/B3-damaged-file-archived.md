# B3: A damaged or replaced file was archived

- **Found:** entry 3 and 14 of the uplink report, by an independent tester (a model).
- **Symptom:** The station deleted the last intact copies.
- **Cause:** The base compared only size and time, and only before the hook.
- **Fix:** The base hashes the file before each run, and afterwards if its stamp has changed. With `move`, the rclone hook compares inode and checksum before it deletes. It costs one read, or three with `move`. Bytes that replace a file during its upload still reach the remote, but are not called archived. Another hook that deletes the file must check for itself.
- **Tests:** `TestEditedFileIsNotArchived`, `test/cases/uplink/hook_archives_damaged_file.py`.

## Stubs, and hooks that delete the file

An independent tester (a model) found that the check after the hook broke a setup that had worked: a hook that uploads a file and leaves a
symbolic link or a stub at its path. The base took that for damage, never archived the file, and warned `backlog_lost`.

Afterwards, the hook's stub and another program's replacement look the same. Trusting the exit code would bring the loss back, and an option would leave
existing hooks broken. What differs is the order of events: a hook can upload wrong bytes only if it reads the path after the change. Access times show that too
coarsely and not at all with `noatime`. The base therefore watches the directory with inotify during the run. A change that nobody reads is harmless, and a change
that is read prevents the archival. That also covers the gap of the first fix, a hook that uploads the replacement and then deletes it. If the content is intact again
afterwards, the hook runs once more. A symbolic link counts like a deletion.

Without events, as on macOS, a stub still counts as damage. A hook that edits the file in place, uploads that and deletes it no longer archives it, since the remote
lacks the delivered bytes. The rclone hook now compares the SHA-256 before it publishes an upload, so a replacement stays in `partial/`. That costs one more read with `copy`.

Tests: `TestFileIsArchivedOnlyIfTheHookHasReadItsContent`, `TestRcloneHookPublishesNoReplacedFile`, `test/cases/uplink/hook_that_leaves_stub_is_never_archived.py`.

## Reads through another hard link

An independent tester (a model) found that the watch had brought the loss back for a hook that links the file into an outbox and uploads the link. inotify reports
a read only to the directory of the link that was opened, so damage before the upload looked like a stub after it, and the base archived the file.

The monitor now also watches the inode of the file, and of each replacement. A read of a changed inode prevents the archival, whatever link it uses. The link count
is no evidence, because the hook removes its link before the base looks. The first watch of an inode omits `IN_ACCESS`: the kernel cannot merge the alternating events of two
watches, and an overflow would turn stubs into damage. The cost is that a hook which moves the file, edits it and reads it no longer archives it. One gap remains. A
replacement gets its watch at the next poll, so the monitor misses a hook that links, reads and closes it within those 50 ms.

Tests: the hard link cases of `TestFileIsArchivedOnlyIfTheHookHasReadItsContent`, `test/cases/uplink/hook_with_hard_link_archives_damaged_file.py`.
