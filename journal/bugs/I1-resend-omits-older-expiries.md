# `request resend` fetches only the last 1,000 expired files (I1)

Independent testers, both models, found this in entry 8 of the recovery report and entry 4 of the answers report. After 1,200 images
were expired, `request resend '*.jpg'` exited 0 and fetched 1,000.

A station names only its latest 1,000 expiries, and the base sent the pattern to the station only for deliveries that its history lacked.
The query now also covers the expired IDs that no catalogue names, and the station selects among them.

Cost: while a station has such expiries, each `request resend` of a pattern stays in `request list` until it is cancelled, and at
most 64 can be open. A request by ID is not affected.

Tests: `TestResendFetchesAnExpiredFileThatNoCatalogueNames`, and the case `answers/resend_skips_older_expired_files`.
