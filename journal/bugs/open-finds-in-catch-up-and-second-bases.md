# Open finds in a restored station's catch-up, with a second base, and on full nodes

Independent testers, which are models, found these while they tried other fixes. Each has a case that is expected to fail. The causes come from reading, and no fix was tried.

| Case | What happens | Cause |
| --- | --- | --- |
| `relay_of_other_station_ends_catch_up` | `wait` and `recover` succeed although a file is lost. | `isPeerInformed` accepts a relay from which this station's catalogue was withheld. |
| `cut_contact_keeps_restored_station_behind` | `store_behind` stays after a cut first contact. | The relay has learned the new run, so its next hello no longer shows that it knew the old one. The stricter catch-up caused this, and stays because a false `done` is worse. |
| `restored_station_gets_catalogue_back_in_every_contact` | Short contacts carry no file. | `listForgottenCatalogue` is sent unpaced in every contact. |
| `restart_forgets_waiting_deltas` | `recover` does not finish if the station restarts before each command. | `pieceQueryState.waiting` is not saved. |
| `recover_expiry_erases_names_of_lost_files` | After the step `expire`, no node names the lost files. | The lost store's catalogue is dropped once its files are settled. |
| `second_base_cannot_cancel_inherited_request` | `request cancel` exits 0 and changes nothing. | The requests of all bases are united. |
| `returning_base_revives_cancelled_pattern` | A cancelled standing pattern returns with the first base. | `findBaseRequest` prefers the node's own hint. |
| `forecast_ignores_sources_on_store_disk` | The forecast is 3.5 days one day before the first refusal. | It ignores sources that fill the store's disk. |
| `rewritten_header_is_blocked_by_acked_start` | The same after a rewrite of the first 200 kB. | Probably the replacement does not fit beside the abandoned basis. |

`request cancel /` and `request expedite --standing /` accept the pattern that `prune` refuses. A tester saw that once, and it has no case.
