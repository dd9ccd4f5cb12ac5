# T5: The check excused a lost push or request that a relay already had

A model that reviewed the tests listed this as row 38 of its report a. P3 lets a push or a request be lost if the base loses its store "before a relay has it". The exemptions `lost-push` and `lost-request`
asked only whether the base had lost it, so a restored base could have erased either from the whole fleet unnoticed.

## Fix

Both now end once a relay has had a contact with the base that started after the command and became done. They apply again only if every such relay then loses or damages its store.

My first rule failed the 12th history of a sweep. Its relay had a full disk, and such a contact is rightly done without the push.
The second failed where a station had applied the push and was then restored. Relays free a push at its ack, so only the base can send it again.

## What is still wider than the limit

No listing shows a relay's pushes or requests, so the check infers them. It does not count a contact that was cut, a copy that a relay has passed on, or a relay whose disk has been full at any time before the base's loss.
A staged push stays exempt, because the history does not show when the base releases its second stage. So does a restored recipient, even if its ack had not left it.

## Tests

The examples "push on a relay is lost" and "request on a relay is lost" passed as exempt under the earlier rule, and are now violations. Three more examples show the exemptions that remain.
