# A returned disk stayed dead under an automount or a bind mount

**Found by** an independent tester (a model): `automounted_or_bound_disk_is_not_mounted_again` in the service report. After a disk
had dropped out and returned, its dead mount stayed in place if its fstab line had `x-systemd.automount`, and so did a bind mount of it.

**Cause.** `remount-disk` read the first mount at the target, which is the autofs one, whose source is no device. It also
selected only the fstab lines whose source is the device.

**Fix.** The script ignores autofs mounts, and also handles each bind line whose source is under the disk's mount point. It detaches
all of them before it mounts any, because a dead bind mount keeps the old file system alive. It does not follow a bind mount of a bind mount.

**Tests.** The case of that name, and `TestDiskThatReturnsIsMountedAgain`. Both mock `umount` and `systemctl`; the change has not run under systemd.
