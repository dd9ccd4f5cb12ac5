# An upload to a FUSE mount, and a write through a mapping during a hook

## Problem

A review checked two assumptions against the kernel and found both false.

- The rclone hook called `sync -f` before `move` deleted the base's copy. The kernel does not pass `syncfs` to the server of an
  ordinary FUSE mount. With mergerfs over an ext4 image, a snapshot of the block device lacked the file after 4 of 4 uploads.
- The base watched the file with inotify during the hook. A write through `mmap` causes no event, so a hook that uploaded changed
  bytes and deleted the file made it `archived`, and the station freed the last intact copy.

## The upload

The hook now fsyncs the uploaded file, the entries that it has moved to `versions/`, and their directories. It does so after the
rename: mergerfs may turn a rename into a copy, and on ext4 the file's fsync also commits its rename.

rclone encodes some names on a local disk and has no command that prints the result. Where its encoding may apply, the hook syncs the
tree below the nearest plain directory. Syncing everything newer than a marker file was rejected, because `find` would read the whole archive for each upload.

The first version of the test passed with the old hook. Its remote was named `R&D`, which rclone reports with a JSON escape, and the old hook then fell
back to a global `sync`. That reached the disk below mergerfs by accident, and would not reach an sshfs server. The hook now decodes the name, and fails if it cannot.

A mount that forbids renames was never synced, and now is. `vfs.SyncFileSystem`, which makes a copied node directory durable, had the same fault and now fsyncs each entry on FUSE.

## The mapping

| Option | Outcome |
| --- | --- |
| Keep the file open, and always hash it after the run | Not built. It reads every file once more, and says nothing once the hook has truncated the file to a stub. |
| Hold a read lease during the run | Not built. A hook that writes a stub would wait for the base, and `truncate`, which opens with `O_NONBLOCK`, would fail. |
| Count `IN_CLOSE_WRITE` as a change | Not built. It comes at `munmap`, which may follow the read, and `sqlite3` causes it without writing. |
| Keep the file open, and hash it only if it had a writer that no event explains | Chosen. |

A mapping keeps its file open for writing. Its process therefore causes `IN_CLOSE_WRITE` during the run, or prevents a lease at the
end of it. An ordinary run costs one `open`, one `fstatfs` and two `fcntl` calls more. Where the kernel grants no lease, as on NFS or FUSE, every file that the hook has not
written to is hashed again. 9 of the 13 sequences in the test archived a changed file before.

## What remains

A writer that changes the bytes and restores them within one run is seen only by the modification time. That does not change on tmpfs after a read of the
page, or on any file system if the page was dirty before the run. A hook that opens the file for writing, writes nothing, and then overwrites it with a stub
looks like a mapping. Its file was never archived, until [that run was repeated](bugs/second-test-of-done-snapshots-and-hooks.md) with the upload copy.
