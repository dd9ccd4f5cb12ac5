# A new store sent an urgent watched file as bulk

An independent tester, a model, found this in entry 6 of the report on its record of requests. A station with a new store asks about its old files as `bulk`, so that an archive
does not delay new data. The content that the base then asked for kept that priority, even in an urgent watch.

An urgent file now keeps its priority. Normal files stay `bulk`, because an archive that the base lacks would otherwise fill the quota and get new files refused.

Tests: `TestNewStoreKeepsThePriorityOfAnUrgentWatch`, and the case `new_store_sends_urgent_watched_file_as_bulk`.
