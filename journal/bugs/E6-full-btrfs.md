# E6: a relay on a full Btrfs disk could not start, and forgot acks

**Found by.** An independent tester (a model): entry 14 of the custody report. The journal on the second copy had recorded the forgotten acks.

**Symptom.** `courier run` exited with "write api.json: no space left on device", so the relay delivered nothing and never got the ack that would free its disk.

**Cause.** `api.json` and the reserve for acks are allocated in advance and overwritten. Btrfs needs free space for an overwrite too.

**Fix.** On Btrfs both files get the attribute that switches copy-on-write off. Btrfs accepts it only for an empty file, so the first start with free space converts
the files of earlier releases. Where the write fails anyway, the node keeps running its contacts, logs the error, and publishes its API once it has space.

**What failed.** The attribute alone changed nothing. A file of 256 bytes is stored inside the metadata, which is always copied. On Btrfs `api.json` now has 4,096 bytes.

**Limits.** After a snapshot, on other copy-on-write file systems, or if the disk is full at the upgrade, commands cannot reach the node until it has space, and a power
loss can still make it forget an ack, which its peers then repeat. The two files lose the checksums of Btrfs; the reserve's records are signed.

**Tests.** test/cases/custody/relay_does_not_start_on_full_btrfs.py; `TestLocalAPIStartsOnceTheDiskHasSpace` for the retry. No test cuts the power with an ack in the reserve
on Btrfs; `lsattr` showed the attribute.
