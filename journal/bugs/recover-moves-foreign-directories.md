# `recover` moved an instrument's directory along with a damaged store

**Found by** a developer (a model), by reading. With `store` linked to a data disk, the step `replace-store` moved every entry of that
disk into `replaced-*`, including watched directories. An operator who then deleted the old store deleted unsent data.

**Fix.** The step moves only those directories that a node creates. It still moves the plain files at the top of the store.

**Tests.** `TestRecoverLeavesForeignDirectoriesInTheStore`.
