# A watch delivered the key from a copy of the node directory

**Found by.** Entry 2 of the operator report, by an independent tester (a model).

**How it showed.** The runbook's restore leaves `NODE.damaged` beside the node directory. A watch of their parent delivered its `identity.pem`, which was still in use, and `remove_when` deleted its spool.

**Cause.** The fix of [C8](C8-watch-of-node-directory.md) knew the node's directories by their inodes.

**Fix.** Watches and `send` also skip any directory that has `identity.pem` together with `courier.toml` or `store`.

**Cost.** Data inside such a directory needs a watch of its own subdirectory, as in the node's own.

**Tests.** `TestCopyOfANodeDirectoryIsNotWatched`. A key that is copied alone, or packed into an archive, is not recognized.
