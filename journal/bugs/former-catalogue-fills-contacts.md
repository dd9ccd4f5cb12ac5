# A station that was once restored got its catalogue back in every contact

**Found by.** An independent tester (a model), with the case `restored_station_gets_catalogue_back_in_every_contact`.

**How it showed.** Long after its recovery, a station with 1,500 pending files restarted before each contact of 144 kB. No file left, and nobody warned.

**Cause.** A relay returned the catalogue of all earlier runs, ahead of its invitation for offers, to any station that had ever been restored.

**Fix.** It returns only the records of files from before the restore.

**Wrong guess.** A filter at the start of the contact is not enough. The relay's hint then describes the previous run, and would hide the files of a second restore. So the relay
filters again when a new hint arrives. A relay that learns of a first restore during the contact now returns the records in that contact too.

**Left.** A backup with thousands of pending files still gets their records back until it has published them again. Pacing them would delay the names of lost files.

**Test.** `TestFormerCatalogueReturnsOnlyAfterALaterRestore`.
