# E8, F10 and L5: full relays, stolen relays and inexact reasons (open)

A model collected these from the journals on deadlock recovery, facts and hints, the roster, and reasons. Each was studied again by reading. No fix was built.

**E8.** In the fleet of `TestStrandedPiecesBlockNoOtherFile`, the carriers have room for 4 pieces beside those of files that their station has lost, and each pending
file lacks 7 or more. No order of transfers delivers them while relays keep every piece until an ack or an expiry. An automatic expiry would delete the only remains of files
that a returning relay could still complete. The deadlock of two relays could be ended without that risk: the station would expire the payload of the newer file and
replace it under the same ID. That needs a replacement for arbitrary files in the station's store, and is left to try.

**F10.** Until its revocation arrives, a stolen relay's key is valid, so its holdings count (`TestInventedHoldingsProtectNoFile`). A station could refuse indexes that it never
issued, but the thief can ask for the pieces and discard them. Its flood of hints is bounded by the limit for each author.

**L5.** Nothing can tell a base on another machine about a relay that was enrolled alone and never ran. A relay can say `withheld` for `relay_full`, because the sealed catalogue
hides the size of a file that nobody holds (`TestRelayIsFullForOneLargeFileAmongSmallOnes`).
