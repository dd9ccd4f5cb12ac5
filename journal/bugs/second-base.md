# Two bases with different names both delivered

An independent tester, a model, enrolled a second base from a backup of the fleet directory that predated the first (`test/cases/links/second_base_is_not_noticed.py`). Both had
heard of each other, both delivered the same file, and no node warned.

A base looked for another one only in the records that carry its own ID. The enrollment refuses a second name, but only if the fleet directory knows the first.

A base that has never announced a takeover now does so when it receives the profile of another base. The rule for clones then stops one of the two. The certificate alone is no
trigger, because a base that was enrolled and never run has delivered nothing. The role comes from the certificate and not from the profile, so a stolen relay cannot stop a base.

Either base may be the one that stops. It warns `history_lost`, and `recover` resumes it once the other is off. The remaining base holds earlier files for a round trip. Until the
two have heard of each other, both deliver.

`TestOnlyOneOfTwoBasesWithDifferentNamesDelivers` fails without the fix.
