# L9 and L10: the status pages understated what was missing

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Files at risk" omitted failed and growing files. | Of the files without an ID, it counted only refused ones. | It counts all three states. |
| The base counted about 1,000 refused files of 1,805. | It counted the names, of which a station sends 1,000. | It adds the rest from the station's health report. Their bytes stay unknown. |
| The station showed an unfinished version as plain `delivered`. | Only the base gave a reason. | The list has a badge. |
| A file that was lost before its upload looked delivered. | The list read only the history. | Its reason says that it is missing, after the base's next search for lost files. |

**Left.** A day whose only file closed at 23:59:58 says "no file was accepted", because a delivered file counts on the day of its
acceptance. The history has no totals by modification time. The badge has no test.

**Tests.** `TestFilesAtRiskIncludeEveryUnacceptedFile`, `TestFileLostWhileItsHookFailsIsListed`.
