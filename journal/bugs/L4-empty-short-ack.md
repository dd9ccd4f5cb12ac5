# L4: another station's empty short ack was accepted

An independent tester (a model) found it, in entry 26 of the answers report. Before any delivery, `ack import` took the message for another station with
exit code 0, which hides swapped modems exactly when they are set up. Only the file IDs in the ack named the recipient, and there were none.

If the ack is empty, the base now names the recipient in the list of stations of the signed profile. A new version of the message would have been refused
by every older station; this one they still accept. It costs 4 bytes in a message that has no IDs. Both ends need the fix.

Tests: `TestOnlyItsStationImportsAnEmptyShortAck`, and the case `short_ack_of_other_station_is_accepted`.
