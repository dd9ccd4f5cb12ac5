# Three simulated histories with a restored base

**Found by.** Sweeps of the simulation. The seeds apply to the named commits.

| Seed | Violation | Cause | Fix and test |
| --- | --- | --- | --- |
| 7501190 at eb17eb99 | A version is listed as pending twice. | The restore was incidental. The clock was set back between an increment and an unrelated version, which so got the lower version number. The watch took the increment for the later one, and accepted the file again. | A version's number is at least that of its path's tip. `TestVersionFollowsItsIncrementAfterTheClockIsSetBack` |
| 7501940 at eb17eb99 | A requested resend never arrives. | The base's request to a station also carries its marks of unusable deltas. The restored base had published a mark before a relay returned the lost request, and inherited a request only if it had none. | Marks no longer count as a request. `TestRestoredBaseInheritsARequestBesideItsMarks` |
| 7200378 at 3a15df2c, with bundles | `recover` never finishes. | It waited for a resend that the base had asked for as a confirmation, and had dropped as a duplicate. | The [import](../restore-by-import.md) has no such resends. `TestRecover/backlog_after_both_restores` |

**What remains.** The first fix needs the tip, which a station reads only for a file of 32 KiB or more, or while an increment is pending. A restored base that restarts with a mark
before the lost request returns still drops that request.

**A replay differed from its sweep.** The first database of a process builds a template, which consumed random numbers of that trial. The simulation now opens one beforehand.

Later finds are in [a second entry](import-finds-after-review.md).
