# The catalogue filled every short contact

**Found by.** An independent tester (a model), with test/cases/links/catalogue_starves_short_contacts.py.

**How it showed.** A station with 5,000 pending files was switched off between contacts of 144 kB. No file ever left, and nobody warned.

**Cause.** Each start is a new incarnation, whose hints all travel again. Up to 1 MiB of them preceded the first offer.

**The first attempt.** While a node may have payload to send, the stations' own hints ran at most 32 KiB ahead of the payload. The rest followed before the contact was done, and a queued
record gave way to its newer version. Sending the catalogue last would have starved it wherever contacts are always cut, and it alone names the files of a destroyed station.

**What failed.** The first version released the queue between the peer's capacity message and the first offer, when the sender looks idle.
The second waited for that message without a limit, so a peer that never sent one got no large record, and `TestReplacedHintsDoNotAccumulateForASlowPeer` timed out.
The third gave such a peer another 32 KiB every 5 s, and everything once it said that it was idle. With it the case delivered 190 files in five trips.

**Why it was undone.** A second tester (a model) showed two regressions. The queue took every hint of a station about itself, so after a cut contact a relay held
the file of a `--standing` pattern and did not rank it as expedited. And the starvation got worse for 2,000 small files: after one restart, seven contacts of 144 kB
carried no file, against two before. By the byte counts, about 110 kB of offers precede the first block, and the credit of 32 KiB took the rest of each contact.
A false `complete` was also suspected, because payload and facts could overtake a station's catalogue and exceptions; nobody reproduced it.
The old bug only delays files, and needs a restart before each very short contact.

**Fix.** The same queue, with both causes of those regressions removed. It takes only records of `KindCatalogue`, so matches and exceptions keep their position. And a sender starts with 32
unanswered offers instead of 256, and each answer allows one more, so about 14 kB of offers precede the first block. The suspected false `complete` has no mechanism that reading could find: the coverage
in the exceptions lists the IDs of a day's pending files itself, and a catalogue above 1 MiB was overtaken before too.

**Cost.** A contact needs three more round trips to reach its full window of offers. One that is cut early carries fewer names of pending files.

**Tests.** `TestLargeCatalogueLeavesRoomForPayload` and the case. The regressions have the cases `expedite_waits_behind_catalogue` and `paced_catalogue_starves_short_contacts`.
