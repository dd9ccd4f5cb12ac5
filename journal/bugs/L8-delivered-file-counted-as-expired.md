# L8: `status` counted a delivered file as expired

The simulation found this with the seeds 77040889 and 77048797 at 0d8eb5b. An operator expired a version that had a replacement, and the base delivered it from the original delta.
The station listed it as delivered, and counted it as expired.

`status` corrects its totals for the files that have both an ack and an expiry in the ledger, or whose own payload awaits one. If the replacement was expired and the delta had to stay on
relays, the file had neither. The store now lists every file that its history has as expired and the ledger does not. This cause comes from reading; the seeds replay only at that commit.

Cost: one more background scan of the history after a start, if any file has expired. The count can be wrong until that ends.

Test: `TestStatusCountsADeliveryWhoseExpiryWasNeverPublished`, which creates that state directly.
