# E8, F10 and L5: full relays, stolen relays and inexact reasons (open)

A model collected these from the journals on deadlock recovery, facts and hints, the roster, and reasons. These parts remain.

**E8.** In the fleet of `TestStrandedPiecesBlockNoOtherFile`, the carriers have room for 4 pieces beside those of files that their station has lost, and each pending
file lacks 7 or more. No order of transfers delivers them while relays keep every piece until an ack or an expiry. An automatic expiry would delete the only remains of files
that a returning relay could still complete. Retention and delivery contradict each other there, so the choice stays with the operator.
A file that its station still has is [replaced instead](E8-full-relays-deadlock.md).

The first relays that visit once still carry nothing of an oversize file. Until they are overdue, such a fleet looks like one whose only relays would be filled by pieces that complete nothing.
That delays the file and does not stop it. No fix was tried.

**F10.** Until its revocation arrives, a stolen relay's key is valid, so its holdings count (`TestInventedHoldingsProtectNoFile`). A station could refuse indexes that it never
issued, but the thief can ask for the pieces and discard them. Its flood of hints is bounded by the limit for each author.
No fix is possible for the holdings: with the key, a thief can send exactly the messages of an honest relay, including any proof of storage, and delete the pieces after the contact.

**L5.** Nothing can tell a base on another machine about a relay that was enrolled alone and never ran. A relay can say `withheld` for `relay_full`, because the sealed catalogue
hides the size of a file that nobody holds (`TestRelayIsFullForOneLargeFileAmongSmallOnes`). The relay now takes the size from the station's claims
(`TestRelayIsFullForAClaimedFileAmongSmallOnes`), which leaves the files without a claim of their own: those that fit no route whole, or follow an older one that is as large.
Comparing the sum of the remaining files with the free space was rejected, because it says `relay_full` for files that are withheld for another reason.

**F11.** A sealed block crosses each link outside TLS, so an eavesdropper on two links can recognize it (`TestEavesdropperCannotFollowABlock`). Every release also reads blocks inside TLS, so
a fix is one constant, but it gives up the gain of [payload-beside-tls.md](../payload-beside-tls.md) to hide what sizes and timing reveal anyway.

The nonce repeats for two blocks of one position with the same CRC-32C (`TestBlocksWithEqualChecksumsHaveDifferentNonces`). A trial that hashed the whole plaintext into the nonce passed that test and the
package's others, and readers need no change, because the nonce travels with the block. It was not kept: every copy of a piece must have the same bytes, and a relay resumes a cut piece from its stored digest.
By reading, a prefix from before the upgrade and a rest from after it would fail the station's signature. A safe fix needs a version in the manifest that released nodes, and a station that is rolled back, accept.
Padding and the skipped trial were not tried. The latter takes a compromised base, which the promises exclude.

**L6.** Not tried, and without a test, because both parts take minutes to show: an emulation of `circuit` with seed 201, and `TestIntervalCoverage` with the preset `blackout` and seed 405.
