# A contact was done with most of a push unsent

**Found by.** An independent tester (a model), with the case `upgrade/contact_done_with_push_unsent`.

**How it showed.** A truck was connected to a depot that was still receiving a push. Its contact was done after the first pieces, so its trip delivered nothing.

**Cause.** The truck declined an offer of pieces that it had, and the depot suspended the whole push for up to a minute.

**Fix.** A declined offer suspends only its own pieces, and does not count as an attempt to send one.

**Cost.** At most one more declined offer for each piece that arrives.

**Tests.** `TestDeclinedPushIsOfferedAgainWithNewPieces`, and the case.
