# Gossip in a mesh

## Problem

A convoy of 60 relays that are all connected to each other took over 2.3 times the least time for a first copy, where 32 took 1.08 ([turns](turns.md)).

`bench/contacts/measure.py idle-mesh --relay-count 60` shows the traffic without payload. It comes in bursts of up to 25 MB/s, which end about 7 s after the last contact has begun.
Profiles were already paced, and known hints were no longer verified. But each relay forwarded each new hint to its 58 other peers, so one hint was sent up to
3,500 times instead of 59. Holdings take the same path, once for each commit, on the radio that the payload needs.

## Rule

A peer whose own profile shows an open contact with a relay is not sent that relay's hints. The profile that ends the visit releases them. No format changes,
and the profiles of release 0.4.0 say the same.

| Option | Why not |
| --- | --- |
| Pace profiles further | Not built. Holdings precede a confirmation and cannot wait. |
| Believe the author's profile | Not built. It would also cover the seconds in which a mesh forms, but the last profile of a lost relay shows its contacts as open for ever. |
| Apply the rule from one open contact | A node often knows its peer's profile from a third relay, with their contact still open. The hints could then miss the peer's first plan. I did not measure that, and set the minimum to four. |
| Include the hints of stations and of the base | Not built. A restored node recovers from those. |

If the direct link goes silent, the hints are late by its timeout and the pacing of the profile.

## Results

The VM had 32 cores and a load of 60 to 240. The first row is `first-copy --no-recoding --cores 8 --relay-count 60 --mesh` with 749 MB on 400 Mbit/s, and the relays on 16 cores.

| Measure | Before | After |
| --- | --- | --- |
| first copy, divided by the least time | 1.41; 689 MB still exposed at the timeout of 45 s; no result within 100 s | 1.10, 1.10, 1.10, 1.12 |
| the relays' CPU s in those runs | 84; 533 | 48, 52, 50, 57 |
| 60 idle relays, first 20 to 23 s: MB | 190, 234, 203 | 146, 142, 147 |
| their CPU s | 62, 73, 64 | 75, 74, 73 |
| their peak RSS in MiB | 60, 61, 59 | 55, 54, 54 |
| records for two hints of each of 12 relays, in the unit test | 2,794 | 264 |

The simulator ran with `--merge-below 2GB --offered-days 5`. On eight `convoy` fleets (seeds 5 and 11 to 16, and seed 6 with convoys of 8), `byte_p99` changed by +1.0% (standard
error 1.1%, single fleets 0.98 to 1.06), `byte_p50` by -0.3% and the control bytes by -1%. On the `random` fleets 701 to 703, `byte_p99` did not change.
The figures after the change include the fix below, which needs several stations.

## Wrong guesses

- **An idle mesh keeps ten cores busy.** I could not reproduce that. Once formed it takes 1 to 2 cores and 0.4 MB/s, with and without the rule. The rule
  saves no CPU there, and these runs even took more. Signature checks of hints were 4% of a profile of the old version, and `ListMissing` 5%.
- **The rule ends the flood while a mesh forms.** It removes a third of the bytes, because a relay with 59 contacts reports a new one up to 7 s late.

## Reports of an unknown node

On a cluster, about 60 contacts logged `verify a record of kind 42: unknown node`. The facts of all stations are queued behind the payload, but counted as sent at once. An offer
of such a station's pieces then sent the station's reports ahead of its certificate. Those certificates, run orders and clearances are now repeated before the offer.
A unit test shows that order. That it caused the cluster's warnings is an inference.

## What is left

- That cluster of 2,500 nodes sent 103 GB of control bytes where the simulator sends 30, spent a fifth of the field machines' CPU time on verifying hints, and had gateways of
  185 MB. None of this was measured again, and the rule helps only where contacts form triangles.
- `Ledger.HasHint` does not recognize catalogues, the base's hints, or holdings that acks have already removed, so each copy of those is verified. Counting
  verifications by kind and outcome on a gateway is the next measurement.
