# A new store sends an urgent watched file as bulk (open)

An independent tester, a model, found this in entry 6 of the report on its record of requests. A station with a new store asks about its old files as `bulk`, so that an archive
does not delay new data. The content that the base then asked for kept that priority, even in an urgent watch.

I let an urgent file keep its priority, which passed the case, and undid that. It broke `TestArchiveOfAReplacedStoreWaitsBehindNewData`, which I had not run, and that test is right:
an archive that the base lacks would take the whole quota, so new urgent files would be refused. That is worse than a late file. A fix must tell the few files that were
never sent from an archive, and a new store cannot.

Test: the case `new_store_sends_urgent_watched_file_as_bulk`.
