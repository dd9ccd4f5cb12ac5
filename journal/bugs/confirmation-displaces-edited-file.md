# A confirmed version displaced a user's edited file

**Found by** an independent tester (a model), with the case `confirmed_version_displaces_edited_file`.

**How it showed.** At a base that was never restored, the order of two runs confirmed a version. It moved an edited file to `versions/`, with no warning.

**Cause.** A regression of [the wait for the order of runs](returned-store-loses-path.md). The review sets `IsRequested` so that its file is no duplicate. That flag also lets a file replace an unknown occupant.

**Fix.** At a base that was never restored, only a resend has that right in a review. A conflict that a review decides now raises `path_conflict` too.

**Cost.** None. A review at a restored base still moves an unknown file to `versions/`, because it may be a forgotten delivery. I did not try to narrow that.

**Tests.** `TestConfirmedVersionLeavesAnEditedFileAtItsPath` fails without the fix.
