# What the others keep for an absent member

## Problem

In two [cluster runs](full-size-runs.md), the member that returned after 15 s lacked 10 to 15% of all files, which a consumer had taken from the other trees. The others kept a tenth of their disks for it.

Local processes reproduce it: three members with 1 GiB each, a consumer on each tree, and 40,000 files of 10 kB while the former leader is dead for 23 s. The names that appeared in each tree:

| Rule | Kept | Missing at the returned member, of those before, during and after its absence | Repeated |
| --- | --- | --- | --- |
| at most a tenth of the disk | 107 MB | 0 of 4,000; **40,000 of 40,000**; 0 of 4,000 | 0 |
| **while a tenth of the disk is free** | 426 MB | none | 0 |

So the explanation was right, but the loss is larger than it suggests. The oldest content goes first, and a member that lacks one command copies the trees, so even the 10,000 files that were kept
were of no use. The log was not the limit: it had grown by 1 MB, of the 16 MiB that it retains.

## Options

| Option | Verdict |
| --- | --- |
| Keep as much as is free | It gives up at half of the free space. |
| Keep it while a tenth is free | The base would refuse a large file for which the content could make room, until the member returns. |
| **That, and count what exceeds a tenth as free** | The base sees at least the space that it saw before. It sees too much while the files are still in the tree, where their content is only a second link. That ends when less than a tenth is really free. |
| Release the newest content first, so that the kept part stays useful | Not built. It helps only on a full disk, and must spare what a slow follower still needs. |

A member that restarts still drops what it has kept, so the absent one then depends on the third.
