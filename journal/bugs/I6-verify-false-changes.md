# I6: `verify` called intact or moved files changed

- **Found:** entry 6 and 8 of the uplink report, by an independent tester (a model).
- **Symptom:** A version that was superseded during the run, or a moved file whose path became a directory, was `changed`.
- **Cause:** `verify` used an outdated entry, and took a directory for damage.
- **Fix:** After a failure it reads the entry again and repeats the check, so a damaged file is read twice. A change of type means `missing`.
- **Tests:** `TestMovedFileIsMissingAfterItsPathChangesType`, `test/cases/history/verify_races_with_new_version.py`.

## Files that a hook of release 0.2.0 has moved

`recover` called them lost and offered to fetch them again, unless it got `--ignore-missing` (`test/cases/upgrade/recover_reports_files_uploaded_before_upgrade_lost.py`). That release keeps one set, which has both the files
whose hook has succeeded and all that were delivered before a hook was configured. A missing file of the second kind is really lost, and the store cannot tell the two apart. Calling the whole set
uploaded would make `recover` print `done` after a real loss, so the false alarm was left at first.

The base now narrows that set once, at its first start after the upgrade, to the files that are already absent, and only if the earlier release had a hook. It keeps the result on the output disk alone and ignores it
after a restore, so a lost disk makes those files lost again. `recover` counts them, says that their upload is not recorded, and proposes no second delivery. `verify` still lists them as missing. This costs one
scan of the history in the background (`TestOnlyAFileThatLeftUnderAnEarlierReleasesHookMayBeUploaded`).

A file that predated the hook and was deleted before the upgrade is in that count too, and no longer keeps `recover` from printing `done`. The false alarm remains at a base that release 0.3.0 has already
converted, or that is stopped during the scan.

## An upgrade through release 0.3.0

That false alarm stays, because the store has nothing to decide it with. Take two bases of 0.2.0 that have each delivered one file. At the first, a hook uploads and moves it. The second has no hook until 0.3.0, and someone deletes the file.
Release 0.3.0 gives both the same `notified` and `archive-exempt` sets, and its history entries do not say which release wrote them. It rewrites those sets at each start, so their times tell nothing either.
Any rule that makes `recover` print `done` for the first base hides a real loss at the second.
I built both bases with the released binaries, and let each upload one more file under 0.3.0. Their directories had the same names, and the same sizes except for the settings and the logs of contacts and gossip.

I considered excusing the files only if no later one is present, since a moving hook takes them all. A deleted tree or a lost disk looks just the same, and those are what `recover` is for.
`TestFileThatLeftBeforeTwoUpgradesMayBeUploaded` is still expected to fail, and `--ignore-missing` is the remedy.

This comparison showed a bug in the direct upgrade. If the output disk was lost before the first start of the new release, the scan found every file absent, and `recover` reported no loss. The scan now leaves out
the files of an earlier disk (`TestFileOfADiskThatIsLostAtTheUpgradeIsNotUploaded`, which fails without that).
