# A disk sync passes the trial of wrong network settings

**Found by.** An independent tester (a model), with the case `upgrade/disk_sync_keeps_unreachable_peers`.

**How it showed.** A disk was synced during the trial of a wrong `peers`. The station kept that setting and stayed cut off.

**Cause.** `judgeTrial` accepts any received control bytes, and `disk sync` makes a loopback contact that uses no network setting.

**Open.** No fix was tried. A node that only disks serve must still pass its trials, so a fix needs the kinds of its earlier contacts.

**Tests.** The case, which is expected to fail.
