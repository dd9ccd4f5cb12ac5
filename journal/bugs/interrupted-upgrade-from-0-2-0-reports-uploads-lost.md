# A crash in the first start after 0.2.0 makes moved uploads count as lost

Finder: a tester (a model), with the script `interrupted_upgrade_from_0_2_0_reports_uploads_lost`.

Symptom: `recover` reported every file that the hook had moved as lost.

Cause: `openSets` saved `archive-exempt`, which marks the conversion as done, before a background scan had recorded the moved files.

Fix: the scan runs first, as part of the start. A separate marker would have kept it in the background, but needs a new file.

Cost: that start takes one more scan of the history, with one lstat for each file.

Tests: the case in `upgrade/`, and `TestMovedFilesAreSavedBeforeTheUpgradeIsComplete`.
