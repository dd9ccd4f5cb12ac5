# E3: an open contact froze the profile

**Found by.** An independent tester (a model): entries 4 and 5 of the custody report and entry 20 of the answers report.

**Symptom.** A file stayed `base_full` at an empty base, and working nodes became overdue.

**Cause.** A profile was published only when a contact began or ended.

**Fix.** During a contact it is also published hourly, and when the quota has changed by an eighth.

**Cost.** One record an hour for a node with an open contact.

**Tests.** `TestOpenContactRenewsTheProfile`; test/cases/custody/permanent_contact_*.py.
