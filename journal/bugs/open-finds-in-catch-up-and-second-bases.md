# Open finds in a restored station's catch-up, with a second base, and on full nodes

Independent testers, which are models, found these while they tried other fixes. Each has a case that is expected to fail. The causes come from reading.
Each is what remains of a first fix, which has its own entry, and no second fix was tried.

| Case | What happens | Cause |
| --- | --- | --- |
| `second_visit_of_other_relay_ends_catch_up` | `wait` and `recover` succeed although a file is lost. | The first visit gives the relay this store's catalogue, and `hasReceivedBaseProfile` accepts a profile from before the restore. |
| `small_file_during_replacement_drops_second_copies` | Files of 100 bytes drop 7 of 8 second copies. | `enforceCopyLimits` counts both a payload and its replacement for any other acceptance. [Fixed later](../upgrade-check-of-0-5-0.md). |
| `late_relay_revives_request_cancelled_at_spare` | A cancelled request returns. | `mergeOtherRequest` compares with the other base's previous hint, which that base's restart has removed. |
| `returning_base_keeps_request_cancelled_at_spare` | The same at the first base. | `mergeOtherRequest` copies the additions of an outdated hint, and never their withdrawal. |
| `forecast_omits_sources_removed_after_ack` | The forecast is 12.6 days, 5 days before the first refusal. | `countGrowth` sums only the files that still exist. |
| `standing_slash_pattern_cannot_be_cancelled` | `request cancel /` refuses a pattern that 0.3.0 stored. | The command validates the pattern before it looks for a stored one. |

The fourth and the last are regressions. Their fixes stay because the old bugs were worse: a spare base could cancel no inherited request, and `request cancel /` cancelled all.
