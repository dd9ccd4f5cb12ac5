# The 30-day run and the upgrades of release 0.5.0

An engineer who did not write the code (a model) ran these checks.

## A small file dropped second copies beside a replacement

A station that replaces a payload has both for a moment. The replacement itself dropped no copy for that, but any other acceptance did.
I first left only the replacement's reservation out of the excess, and the case still dropped 7 of 8 copies: after the commit, the old
payload counts as retained until its expiry is recorded. Both now stay out, unless a later version needs the old payload as a layer.
The disk's limit is unchanged, and a file that really exceeds the quota still drops copies (`TestNewFileBesideAReplacementDropsNoCopy`).
