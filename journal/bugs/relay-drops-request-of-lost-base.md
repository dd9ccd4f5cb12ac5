# A relay drops a request when it hears of the restored base from another node (partly fixed)

The simulation found this with seed 4305746. The base lost its store after one relay had taken a `request resend`. A second relay carried
the base's new run to the station, where the first relay heard of it. A newer run withdraws all hints of the earlier one, so that relay had
nothing to return at the base. [I7](I7-requests-erased.md) had covered only a relay that meets the base first. The first guess, an error of the
exemption `lost-request`, was wrong.

## Fix

A node keeps the base's requests of an earlier run until a newer run publishes a record of the same kind for the same station, and returns them to the base
at the start of each contact. No other node gets or obeys them. The cost is at most 1 MiB of memory for each base.

`TestRelayReturnsARequestAfterItHasHeardOfTheRestoredBase` fails without the fix, and the seed passes with it.

## What remains (I9)

- One record holds all requests to a station. If the restored base has such a record, from its backup or from a new request, that record replaces the relay's.
  A union would bring back cancelled requests, because nothing records a cancellation. `TestRestoredBaseAddsAReturnedRequestToItsOwn` is expected to fail.
- A restarted relay has the former requests only until its gossip archive is compacted. Released relays never keep them.

In both cases `request list` lacks the request, and the operator can repeat it.
