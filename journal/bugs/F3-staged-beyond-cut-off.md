# F3: a staged file beyond the cut-off was delivered

**Found by.** Entry 17 of the upgrade report, by an independent tester (a model).

**How it showed.** A stolen station's file, staged before the revocation, replaced a valid one after it.

**Cause.** Only the receipt checked the signature, and the journal did not have the signer.

**Fix.** The journal has the generation of each file's signer. The base holds a file beyond the cut-off before its assembly and
before its rename, until a later cut-off or an expiry.

**Cost.** One more journal record for each staged file. A file that an earlier release has staged is judged by the newest key.

**Test.** `TestStagedFileObeysALaterRevocation`, test/cases/upgrade/staged_file_beyond_cut_off_is_delivered.py.

**Rejected or wrong.** A new record type would keep a rolled-back base from starting.
