# One exchange for pull, admission and resume

## Problem

Three receivers need a say in what they get. The base must take only indexes that it lacks, k per
file, also while eight relays call at once. A relay must refuse what does not fit, because it can
never evict. And any receiver may hold the prefix of a piece that was cut. Meanwhile a round trip
per piece is unaffordable: at 1 Gbit/s and 30 ms, a 256 KiB piece takes 2.1 ms, so stop-and-wait
would use 6.5% of the link.

## Options

These were compared by arithmetic; only the third was built.

| option | cost | verdict |
| --- | --- | --- |
| The sender pushes from the receiver's gossiped holdings | Holdings are published after the commit, so two relays at the base both send a file during that delay. Nothing bounds the duplicates. | no |
| The base requests from the relay's holdings, and relays push | Two protocols. The base cannot rank a file before it has the manifest, so it needs a manifest exchange as well. | no |
| The sender offers, the receiver answers with ranges, both pipelined | One manifest (about 250 B plus the path) per offer, and one extra round trip at the start of a contact | chosen |

The receiver's answer is a reservation in its scheduler, which all its contacts share. Pull,
admission and resume are then one function, `Contact.Admit`, and the simulator calls the same one.

## Consequences

- **A confirmation carries no content.** The receiver publishes its holdings, which gossip sends
  anyway, and then a count of offers. There is one statement of custody, and it is signed. A piece
  that failed its fsync is simply absent from it.
- **Payload frames need no header.** Both sides know the order of the requested ranges, so a block
  costs 5 bytes of framing.
- **A store error does not end a contact.** The peer may be bringing the ack that frees the disk.
  The receiver discards the rest of that piece and invites new offers after a backoff.
- **Commits have no timer.** A commit starts when the previous one ends, so the group grows with the
  disk's latency. The emulator depends on this: a real-time delay on this path would be multiplied
  by the tens of thousands of steps of a run. That was too eager on a fast disk, which then
  committed once per file. While more payload is on its way, a commit now waits for 256 KiB and
  100 ms ([pipeline-speed.md](pipeline-speed.md)). The last commit of a burst still starts at once.
- **Ranks are compared by binary exponent.** Both directions share one radio, so the side with the
  lower rank yields. With exact ranks, two interleaved rankings would move one offer per round trip.
- **"Done" is termination detection.** Each side reports, when idle, how many messages it has sent
  and received. Equal counts on both sides prove that nothing is in flight. A plain "I am idle" flag
  would let a driver leave while an ack is still on the link.
