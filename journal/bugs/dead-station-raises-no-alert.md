# A dead station raises no alert for two weeks

An independent tester, a model, evaluated the example rules on a real base's metrics (`dead_station_raises_no_alert_for_two_weeks`).
After one storm of 7 days, a station is `overdue` only after 14. `CourierNodeOverdue` required that state, and the other rules subtract
the age of the last report, so they stand still.

For a station, 7 days of silence now suffice. A vehicle still needs the state, because it may be parked. The same test showed
the opposite mistake: a revoked station's last report kept its alerts firing. Every rule now omits lost, retired and revoked nodes.

Cost: a blackout of over 7 days raises the alert each time. Tests: the case, and `alerts_test.yml`, which CI did not run before.
