# A power cut undoes the removal of a source

Finder: a tester (a model), with the script `power_cut_revives_removed_source_as_empty_version`.

Symptom: the source returned with 0 bytes and took the path at the base. `prune` then deleted the content.

Cause: `removeSource` did not sync the directory, and the instrument had not synced the data.

Fix: it syncs the directory after the removal.

Still possible: a power cut between the acceptance and that sync, or without `remove_when`, can empty a source whose `settle_time` is
below the writeback delay. An fsync of every source before its acceptance would cover that, and was not tried.

Cost: one fsync for each removal. Test: the case in `ingest/`.
