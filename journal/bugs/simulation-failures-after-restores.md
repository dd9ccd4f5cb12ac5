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

**Open.** The checker can know only some members of a bundle, if a listing overlaps its closing and the station then loses its store. It then expects the bundle's ack too early
(seed 2803 at 65c2c1a3, `-enable base-restore,bundles`). In seed 10109 (`-enable base-restore,base-disk-loss`, at the commit that adds this sentence), a restored base keeps an inquiry
of a station that was wiped and rolled back twice each. Its cause is not known.
In seed 30694 (`-enable base-restore,station-loss,watch`, at the commit that adds this sentence), a station whose copy of a watched file is damaged lists it as pending under two IDs. It is delivered once.
In `history_check.py` with the losses `station-restore,base-restore`, an imported row can be listed as a second delivery of a recorded file although the lost base dropped it. `recover` then fetches it again.
