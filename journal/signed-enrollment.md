# Enrollment signs a replacement's pushes

This supersedes the unsigned copies in [desired-state.md](desired-state.md).

## Problem
`init node` copied each desired push into the node directory as a plain archive, and the node applied whatever it found there. The
argument was that enrollment writes the node's key anyway. But the node looked into `desired/` at every start for the rest of its life,
so "only the fleet key can push" had an exception, and there were two ways into the inbox of which one checked only a gzip CRC. The
copy also held pushed settings in plain text before the node had decided to apply them.

## Options
Nothing here was timed. The sizes are for one binary, which compresses to 9.3 MB.

| option | outcome |
| --- | --- |
| Add a detached signature to the archive. | Not built. It keeps the second way in, with a signature format of its own. |
| Seal a new push for each new node. | Not built. It gets a new ID, so the release or the expiry of the original stage, and `courier expire`, would not apply to it. `--count 60` would also encrypt 560 MB. |
| Sign a new record for the original push, and merge it into the node's ledger. | Not built. The base's settlement for the original recipients deletes every record with that ID, and a record of a held stage would spread and release it everywhere. |
| Sign a new record for the original push, and keep it beside the ledger. | Chosen. |

The fleet directory now keeps a push as it travelled: the signed manifest and the sealed blocks, plus the push key. `init node` copies
the blocks, seals the push key to the new certificate, and signs an ordinary push record with that one recipient. The node checks the
record with the function that checks gossip, and passes it to `applyPush`, which verifies the manifest, every block and the hash. The
plain reader of archives is no longer exported.

I first meant to import the blocks into the node's piece store. That store deletes the pieces of settled pushes once a second, and most
of these pushes are settled, so the import would have raced with it. `applyPush` takes the source of the pieces as a parameter instead.

The flag that makes a node wait for the release of a stage is not signed. Clearing it can only apply a signed binary early, which the
base can also do, and it needs write access to the node directory.

## Order of writes
The record needs the new certificate, so it is written after the enrollment, which used to be the last step. The large copies still come
first, where a full disk registers no name. A repeat with `--replace` signs the stored pushes again for the new key, and deletes those
that the fleet directory no longer has, which the node would otherwise report as sealed to an earlier key.
