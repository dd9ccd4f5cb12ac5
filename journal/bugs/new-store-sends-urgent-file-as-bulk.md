# A new store sent an urgent watched file as bulk

An independent tester, a model, found it with the case `new_store_sends_urgent_watched_file_as_bulk`. A station with a new store asks the base about each older watched file. Those inquiries are `bulk`, so that
an archive does not delay new data, and the content that the base then asked for inherited that priority.

The content is now `urgent` if a present watch says so. The first attempt made the inquiry urgent, and `TestArchiveOfAReplacedStoreWaitsBehindNewData` rightly failed: years of delivered events would precede a new one.
The inquiry therefore still waits behind other files. Old files of a `normal` watch stay `bulk`, whose limit of 75% of the quota keeps them from getting new files refused.

Tests: `TestNewStoreSendsAnUrgentWatchedFileAsUrgent`, and the case.
