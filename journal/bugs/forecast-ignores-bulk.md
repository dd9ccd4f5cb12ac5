# The fill forecast ignored the limit of bulk files

An independent tester, a model, listed this as a lead in its report on the operator's tools. `status` could promise days of room while the station already refused its bulk files. Those may use only three quarters of the quota,
and the forecast used the limit of normal files.

It now uses the lower limit if the station has accepted a bulk file in the last 7 days. A forecast for each priority would be exact, but would change the health record.

Cost: a station with a few bulk files shows 0 days while it still accepts others.

Test: `TestForecastEndsWhereBulkFilesAreRefused`.
