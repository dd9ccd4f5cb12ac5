# One command for every recovery

Superseded by [thirty-day-run](thirty-day-run.md), for lost uploads.

## Problem

The runbook had four procedures: replaced disk, restored backup, replaced base and lost key. They referred to each other, and used
`init store`, `init node --replace`, `truncate`, `files | awk | xargs expire`, `request resend` and three forms of `confirm`. The
operator had to diagnose the case first, although the node already knows most of it.

## Options

These were compared by reading; only the last was built.

| Option | Why not |
| --- | --- |
| The daemon recovers by itself at its start | It cannot tell an unmounted disk from a new one, and `confirm` is a choice between a repeat and a loss. |
| `recover` runs the node in its own process until all is done | A round trip takes days. The operator is root, and root must not run the hooks that the node's user selects. |
| A saved plan, or one `--yes` | A plan goes stale with every contact. A `--yes` in a shell history would approve a step that the operator has never seen. |
| **No state; each run derives the remaining steps, and each step is approved by its name** | Chosen. It needs one run before the start and one after each round trip. |

For a stopped node, the diagnosis is the dry run that already tests pushed binaries, so it uses the daemon's own code and changes
nothing. For a running node it is the warnings, `verify` and the open requests. The only addition to the API is a list of IDs in a
request, because a pattern would also send the intact files again.

Two facts cannot be detected, so they are flags: that a store is a disk image, and where the previous node directory is.

## What was not obvious

- Every form of `confirm` also resumes delivery. `accept-history` and `accept-versions` are therefore offered only when no earlier
  step is open, and their explanations state that risk.
- The first version asked for a missing file only by the ID that `verify` reports. In the test that replaces all three disks, it then
  called 1 of 2 files lost although its source existed: the emptied station knew the file only under the ID of a duplicate. It now
  asks for the duplicates too.
- Without a delivery hook, a file that an uplink has moved looks like a lost one. `recover` reports it unless the operator passes
  `--ignore-missing`, as `verify` does. With a hook, `archived_at` decides.
