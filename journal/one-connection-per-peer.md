# One connection per peer, on links that go silent

A link ends without FIN or RST and may return at any moment. The target is a contact within 2 s of that, with both sides
allowed to dial, over IPv4 and IPv6 at once. Figures are from a loaded 2-core VM.

## Noticing a dead connection

| option | result |
| --- | --- |
| wait for the contact's timeout | up to 10 s of a 120 s window; not built |
| TCP keepalive with `TCP_USER_TIMEOUT` | not built: it also ends a connection whose receiver is blocked on a slow fsync, and it sees nothing through a proxy, which is what the emulator's links are |
| time since the last read | not built: it confuses a silent link with an application that is not reading |
| **time for which a `Read` has been blocked** | chosen |

After 2.5 s of blocked reading the peer is dialed again, but the old connection stays open until a new one is
authenticated. A false alarm therefore costs one handshake.

## Overlapping dial attempts

An attempt that starts while the link is down can hang in its handshake. In `TestSilentContactIsReplacedWhenLinkReturns`
the link is down for 4 s:

| attempts | link up to contact |
| --- | --- |
| one at a time, 10 s handshake timeout | 6.13 s (2 runs) |
| **a new one every second, overlapping** | 0.89 to 0.90 s (3 runs) |

A 1 s handshake timeout would do as well here, and would never connect over a link with a 400 ms round trip.

## Both sides dial

"The newest connection wins" is right for a stale connection and wrong for simultaneous dials: the nodes can see the two
connections in opposite orders, and each closes the one that the other kept. With the tie-break disabled, 7 of 40 nodes in
`TestMutualDialingSettlesOnOneConnection` needed a third contact; with it, none. For 2.5 s after a contact starts, the
connection that the lower node ID dialed wins. Letting only the lower ID dial is simpler, but fails when only the higher
one has the other's address.

The 9-byte handshake message after TLS costs one round trip (30 ms of 120 s). It was not in the first plan. A TLS 1.3 client
finishes its handshake before the server has judged its certificate, so `courier connect` would report success for a
revoked relay. The handshake message also carries the reason for a refusal and the instance ID that exposes clones.

## Discovery

Beacons go out every 0.7 s, and the interface list is read at the same rate, which needs no netlink subscription and works
on macOS. From the creation of the interface to a listed contact took 0.47 to 0.85 s in 6 contacts with a 30 ms round trip
and 1% loss, over IPv4 only, IPv6 only and both (`go test ./test -run Discovery -v`).
