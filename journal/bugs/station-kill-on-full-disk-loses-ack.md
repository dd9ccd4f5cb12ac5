# A station that is killed on a full disk lists a delivered file as lost

The independent history check, written by a model, showed this with `--seed 88100 --losses 0`: a station listed a file as
`source-lost` although nothing had damaged its spool.

On a full disk neither the ledger nor the history can record an ack, and the station deletes the spool file first in order to make
room. After a kill in between, the index still had the file, its spool file was missing, and nothing said that it was delivered.

A station now has the reserve that relays have: a file of 64 KiB that is allocated in advance, and overwritten with the acks, the
expiries and the base's archival statement before anything is deleted. Refusing to delete until the history is durable would
have kept a full disk full for ever.

The reserve does not help on a file system that needs space to overwrite a file, or for acks beyond its 32 KiB. The file is
then listed as lost until the next relay repeats the ack.

Test: `TestCrashAfterAnAckOnAFullDiskLosesNoSource`.
