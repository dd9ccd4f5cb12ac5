# What the delivery hook is told, and what may change under it

## An old version that arrives last
The hook ran in the order of delivery with the station's path, so `cp $COURIER_DESTINATION remote/$COURIER_PATH` left 35 of
50 remote files truncated. The options were compared by reasoning; only the last was built.

| option | defect |
| --- | --- |
| Add a variable that marks old versions | Every existing hook stays wrong. |
| Run the hook again for the newest version | A hook that moves files has nothing left to upload. |
| Skip old versions | Breaks "at least once for each file". A camera's `latest.jpg` would lose every frame that the hook was too slow for. |
| Give a file in `versions/` its unique name as `COURIER_PATH` | Chosen. A plain hook also uploads old versions, beside the newest. |

## A new version that arrives while the hook runs

| option | defect |
| --- | --- |
| Pass a private hard link | A hook that deletes or moves `COURIER_DESTINATION` would no longer empty the output tree. |
| Kill the hook and run it again | It may already have uploaded the new bytes under the old hash. |
| Deliver to `versions/`, and promote later | A second rename after the ack needs its own intent and recovery. |
| Defer that one delivery | Chosen. Its ack waits for the hook, and a contact waits at most 10 s for that. |

The pin is also what makes `rclone copyto` followed by `rm` safe, which is why the uplink recipe is a hook.

## Versions
A, B, A kept B, because any content that had been delivered was a duplicate. Comparing only with the latest version is not
enough: if the second A overtakes B, it is a duplicate, and B then replaces the first A. Duplicates are now indexed by
content, and a file must be newer than all copies of the occupant.

When a file becomes a directory, the displaced file is still the latest version of its own path, so the history cannot say
that it moved. A lookup in `versions/` for every listed file would cost millions of system calls in `checksums`, and a new
history record would change a released format. The base keeps a set of displaced IDs in the format of the hook's progress.
