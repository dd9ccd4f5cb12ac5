# Which tests became weaker when bundles arrived

A reviewer (a model) that wrote none of the changes read every test that was changed or deleted since release 0.4.0, except those of
contacts, the transport, slow sources and SQLite sidecars, which others checked. The worst gaps were in code that **no diff touched**: a check
that matches pieces to files by ID passes silently once the pieces have another ID.

## Weaker, and repaired

| Test | Gap | Repair |
| --- | --- | --- |
| The rule "a node keeps its pieces" | A bundle or an improved payload names no file, so `unnamed-id` excused every piece that a relay dropped. A bundle without a listed member also counted as acked. | The rules follow the carrier that the station lists for each version. |
| The rule "a done contact" | No listing has a bundle's ack, so no relay had to free one. | The acks of all members stand for it. |
| The emulator's `retention` | It skipped every ID that is no file's. | Stations are listed too. A dropped piece is a violation if the station afterwards still uses that carrier for a file that was undelivered. |
| `TestUnreadableIndexIsRebuilt`, `TestRevertToALostVersionRestoresItAndTakesThePath`, `TestAckOnAFullDiskLeavesARecordOfEachID` | d6614a8d moved a fuzz test, and deleted the rest of its file. | Restored unchanged. They pass. |
| `contact_done_before_refused_old_files_are_accepted` | One piece of a bundle counted as all of its members. | It needs k pieces. |
| `history_check.py` | Its new copy undid 9a9faa96: an interrupted send excused a new ID without having stored a version. | That condition is back. |
| `mutate.py` | `hook-destination` no longer compiled. `false-protection` matched two files, as it did in 0.4.0. | All 74 compile. 55 were run, and each was detected. The other 19 need real processes. |
| `test/release` | It had no store of 0.4.0. | The three tests of 0.3.0 also run on the stores that 0.4.0 wrote. |

The mutant `relay-drops-bundles` frees every bundle at any ack. In seeds 0 to 24 with bundles, the rule for pieces caught it in no history before the
repair and in 3 after it. Rules of delivery caught it in 19 either way, because this mutant is crude; one that drops a single piece has only the rule for
pieces against it. The emulator now reports `retention` for the same mutant.

The stricter rule needs one exemption, `replaced-bundle`, for the station's documented expiry of a bundle that it has retired. It applied to 92 pieces in 2,000 histories.

Two wrong guesses:

- The exemption first required a later bundle. In seed 7200107 the members left their bundle and travelled alone.
- The first mutant changed the relay's `RemoveSettled`, and passed 1,000 seeds. A running relay calls only `RemoveNewlySettled`.

## Still weaker

- A bundle that no listing of its station has shown falls under `unnamed-id`: 599 pieces in 2,000 histories with bundles, against 23 in 3,000 mixed ones under
  the old rule. `send` names a single file at once. Listing the station after every contact would close the gap, and would change every seed's history.
- `replaced-bundle` requires that each member has left the bundle, and not that it is protected elsewhere. The rule for protected files covers the consequence.
- "Acks return and free space" does not know that fewer than k leftover pieces of a bundle are obsolete. Only a done contact and the final emptiness show them.
- The emulator follows one member of each bundle, and needs a listing of the station after the relay's. With a speed it follows only a sample of the bundles.
- `history_check.py` gained the exemptions `forgotten_resend`, `each_lost_version_resent` and `both_ends_restored`. Each needs the loss or the restore of a store, and
  follows a limit of P2 or P5. The fault case runs no such loss.

## Changed, and as strict or justified

| Change | Judgement |
| --- | --- |
| A relay or a disk may list a bundle, and a restored station a lost one | Neither can name the members. Increments are still forbidden, and so is any carrier at the base. |
| Two cases of `mapped_write_linux_test.go` now expect archival | The hook runs again on a copy. The test now also compares the last upload with the delivered bytes, which is the promise. |
| The watcher's fixture | It gives IDs and closes the index. No limit or timing changed. |
| `TestFloodsShareTheLimitsOfANode` lost its case for the base | The limit on the number of hints is gone. No test fills the base's limit of 1 GiB, as before. |
| The tests of the history's tables, of the parity cache and of recoding | Ported to the new mechanisms with the same faults. Keys can no longer collide. |
| The simulation's two new features | They come last in the draw, so each seed keeps its other features. |
| The test of improved photos waits for half the savings | Its smaller photo is only half a scan. |
| New expected failures | All are new cases. The two of a restored base also fail on 0.4.0. The two of metered links concern a new feature. |
| `TestEveryJournalEntryIsIndexed` is deleted | So is the index. |

## Runs

All were on a busy 32-core VM.

| Run | Commit | Rules | Passed |
| --- | --- | --- | --- |
| Upgrade from 0.4.0 under load, seeds 7000 to 7003 | 3a15df2c | old | 4 of 4 |
| The same, seeds 7004 and 7005 | 346dd811 | repaired | 2 of 2 |
| Simulation, from seed 7000000 | 3a15df2c | old | 3,000 of 3,000 |
| With bundles, from 7100000 | 3a15df2c | old | 300 of 300 |
| With bundles, from 7200000 | 3a15df2c | first repair | 398 of 400: 7200107 above, and 7200378 |
| With bundles, from 7300000 | 3a15df2c | repaired | 2,000 of 2,000 |
| Simulation, from 7400000 | c4a3f551 | repaired | 1,500 of 1,500 |

**In seed 7200378, `recover` never finished** ([since removed](simulation-failures-after-restores.md)). The base loses its disk twice and is restored twice, the station is restored, and the hook moves files away.
`recover` requests a resend that was unconfirmed and has left `versions/`. The base drops the answer as identical to an earlier delivery, and three requests stay open.
No rule of delivery or archival is violated. The seed passes without bundles, but its history then differs, so that does not show that bundles are the cause.

## The gaps afterwards

The simulation now reads from a station's log which bundles it offers and expires, which changes no seed. Each new rule has an example in `examples_test.go` that violates it.

| Gap | Now |
| --- | --- |
| An unlisted bundle | It has its members. `unnamed-id` applied to 3 pieces in 1,000 histories with bundles, against 599 in 2,000. Real processes have no such events. |
| `replaced-bundle` | It needs the station's expiry. If that bundle could still arrive, the next audit requires each member to be protected, unless a node was damaged. |
| Leftover pieces | None may outlast the acks of all members, in whichever payload they arrived. |
| The emulator | It follows every member. It still needs a later listing of the station, and samples with a speed. |

Seeds 9100000 to 9100199 and 9200000 to 9200799 passed with bundles, except for 9200179, in which `recover` needs `--accept-versions`.
