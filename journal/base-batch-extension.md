# Keeping the renames busy in a burst

## Problem

A million files of 2 kB within a minute [took 70 s](full-size-runs.md#limit-with-a-group), with half of the base's cores idle. The profiles of the run with the ramp (19a75f7f, 40 s at the peak) show why:

| Finding | Single base | Leader of three |
| --- | --- | --- |
| bundles that wait for their members, on average; groups of members that wait for the disk | 956; 87 | |
| time in which a part was being renamed | 21.5 s | 19.4 s |
| deliverer: planning, with its waits | 6.3 s | 2.9 s |
| deliverer: waiting for the store's mutex | 5.6 s | 1.4 s |
| `ListPrefixes`, which holds that mutex | 6.5 s | 8.2 s |

So the files waited for the deliverer, and the one step that the kernel serializes ran for half of the time. A batch had a pipeline, but each began with a plan and the first intents, and ended with the last fsyncs.

## Changes

- **`ListPrefixes` visits only the files that take blocks.** Each capacity message of each contact had visited up to 40,000 members.
- **A bundle wakes when a member is removed or deferred,** and not at each of its four states.
- **A running batch is extended.** Whenever 2,048 more files are verified, those whose paths are unrelated to the history and to the batch are planned beside it. Such a plan cannot depend on how far
  the batch has got. All other files wait for the next batch, and so do the hook's pins and the flush of the ledger, so a batch stops growing at 49,152 files or at an urgent one.
