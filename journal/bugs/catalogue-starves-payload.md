# The catalogue filled every short contact

**Found by.** An independent tester (a model), with test/cases/links/catalogue_starves_short_contacts.py.

**How it showed.** A station with 5,000 pending files was switched off between contacts of 144 kB. No file ever left, and nobody warned.

**Cause.** Each start is a new incarnation, whose hints all travel again. Up to 1 MiB of them preceded the first offer.

**Fix.** While a node may have payload to send, the stations' own hints run at most 32 KiB ahead of the payload. The rest follows before the contact is done, and a queued
record gives way to its newer version. Sending the catalogue last would have starved it wherever contacts are always cut, and it alone names the files of a destroyed station.

**What failed.** The first version released the queue between the peer's capacity message and the first offer, when the sender looks idle.
The second waited for that message without a limit, so a peer that never sent one got no large record, and `TestReplacedHintsDoNotAccumulateForASlowPeer` timed out.
Such a peer now gets another 32 KiB every 5 s, and everything once it says that it is idle.

**Cost.** A cut contact can carry less of a large catalogue than before. The case now delivers 190 files in five trips; the catalogue still takes a share of each contact.

**Tests.** `TestLargeCatalogueLeavesRoomForPayload`, and the case.
