# K7: a restored station seemed to lose a pushed watch

An independent tester (a model) showed that a station which is restored from an older backup loses a pushed watch. Its script still failed after the base had learned
to replay pushes, and it was open whether the script or the product was at fault.

It was the script. It made three round trips in immediate succession. The first reports the loss and the second brings the replay, but the station then needs 3 s without a
transfer to restart, and the settle time to accept the file, so the third trip came too early. The replacement has the same three trips, waits for the acceptance before the
last, and no longer takes a warning in place of the delivery. It fails with release 0.2.0 and passes now. The replay did have
[another fault](obsolete-settings-after-restore-or-refusal.md).
