# D6: the base listed an unstored file as `accepted`

**Found by** an independent tester (a model): entry 2 of the answers report.

**Symptom.** A station with a new store sent only the hash of an old file. The base listed it as `accepted`, which permits
deleting the source.

**Cause.** The catalogue has no state for an inquiry, only a reason text, and the base dropped that once the inquiry was staged.

**Fix.** The base lists `reconciling` if the catalogue has that reason or the staged manifest is an inquiry. A new catalogue state
was rejected: a released base cannot read a record that has one, and released stations would not send it. There is no cost.

**Tests.** `base.TestBaseListsAnInquiryAsReconciling` and `test/cases/answers/base_lists_reconciling_file_as_accepted.py`.
