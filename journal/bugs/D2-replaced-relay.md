# D2: the pieces of a replaced relay counted again

**Found by.** Entry 2 of the custody report, by an independent tester (a model).

**How it showed.** After `init node --replace`, a file was `protected` by the destroyed machine.

**Cause.** The new certificate reset the mark, and the old key's holdings outranked the hints of the new machine.

**Fix.** Nodes purge and refuse the hints of a relay's replaced key. The certificates of a replaced relay go to every peer, also
if its new machine serves another station.

**Cost.** A few signature checks for each replaced node when a certificate arrives.

**Test.** `TestPiecesOfAReplacedRelayStopCounting`, test/cases/custody/replaced_relay_revives_destroyed_custody.py.

**Rejected or wrong.** Purging the hints of every role would lose the catalogue from which a replaced station recovers.
