# The fix of C8 stopped a watch beside a linked store

**Found by.** An independent tester (a model) who tried to break the fix of [C8](C8-watch-of-node-directory.md).

**How it showed.** With `store` linked to `/data`, a watch of `/data/instrument` had worked in every release. After the fix
`config check`, the scans and `send` refused it.

**Cause.** The fix took everything below the store's directory for the node's own. A link or a mount point makes that a whole disk.

**Fix.** The nearest ancestor that is a directory of the store decides. A source is refused if the path leads from there through a
subdirectory that the node or `recover` creates, such as `station`, `gossip` or `replaced-*`. The store's directories themselves stay refused,
because they have state files. The names are resolved at each check, so a directory that appears later is covered.

**Cost.** The names are a list in `config/own_files.go`, which a new subdirectory of the store must join.

**Tests.** `TestDataBesideALinkedStoreIsWatched` and `ingest/watch_beside_linked_store_stops`. `TestOwnDirectoriesAreNeverWatched` is unchanged.

**Rejected.** Allowing anything below a *linked* store would have allowed `/data/station/spool`, which `remove_when` would delete.
