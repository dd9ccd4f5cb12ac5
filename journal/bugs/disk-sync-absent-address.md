# `disk sync` failed when the radio was down

**Found by.** An independent tester (a model), with test/cases/links/disk_sync_fails_without_listen_address.py.

**How it showed.** With `listen` set to the address of a failed radio, the command exited with "network is unreachable". That is when a disk is needed.

**Cause.** The disk's relay dialed the node's listen address, which no interface had.

**Fix.** The node dials the disk's relay, which always listens on loopback. A fallback after a failed dial was rejected, because
a default route would take that dial to another machine.

**Test.** The case; it needs a network namespace, so there is no Go test.
