# An operator's check of a large fleet, and of corrections

A tester (a model) who had not written [the gossip of a large fleet](gossip-in-a-large-fleet.md) or [the corrections](corrections-across-a-lost-store.md) used them on real processes.
Each history ran once or twice.

## Seventy stations

Three stations, three trucks, a gateway and the base ran, and 67 more stations were only enrolled. A history had 10 to 64 contacts, some cut or ended by SIGKILL. Controls had 5 stations.

| histories | result |
| --- | --- |
| 12 within minutes: a reassigned truck, a fresh and a reused disk, a chain, hand-offs, spare copies, a gateway, a revocation, an expiry, a push, a restored base and a restored station | No file was lost, other than by a documented limit, or repeated. Every relay in service became empty. |
| 8 of those, each in two mixes with release 0.4.0: a station and its truck, or the other trucks and the gateway | The same. |
| 3 chains with 7 hours between contacts, on emulated clocks | **The ack never returned.** |
| 6 more after the fix: a lost carrier, a gateway that is met once, a cut before the ack, three hops, a spare copy of a gateway's file, a restored base behind a chain | All passed. |
| A delayed upload and a request behind a chain | **Both waited for the station's next file.** |

### A vehicle forgot the acks that its feeder needed

Vehicle A serves a station and never meets the base. It hands its files to B, which serves another station. B forgot the ack after 6 to 12 hours. A did not offer those files to B again, so B
never asked for it again. After 84 hours and four meetings, A still had its pieces and the station its copies, without a warning. A spare copy on a vehicle behind B stayed too.

Vehicles now keep their acks, which are at most those of the whole fleet (`custody/carrier_of_large_fleet_forgets_ack`). The memory of that was not measured again.

### Open

[Relays behind relays](relays-behind-relays.md) has since fixed all three.

- **B stops serving A's station at each visit of its own** (`isFormerStation`), so it gets that station's records only while it has its pieces. A request then waits in a fleet of any size
  (`custody/request_waits_behind_relay_of_other_station`), and an archival record in a large one (`custody/archival_waits_behind_relay_of_other_station`). B could keep the stations of each recently met relay
  that has a longer path. That was not tried. It widens the subscriptions, so `count` must be measured with it.
- **The result of a push waits** in a fleet of any size if A has once met the base, because B then never serves A's station (`custody/push_result_waits_behind_relay_of_other_station`).
  It arrived when B ran release 0.4.0.
- **A reassigned truck or disk brings no ack on its first trip** (`custody/reassigned_relay_of_large_fleet_brings_no_ack`). It takes the delivered files again, and the base declines them.

## Corrections

Ten histories had a watched file, a loss of the station's store or a restore of its backup, and the runbook's steps.

- A correction kept its path, also if it was still on a relay at the loss. Later corrections, changes and reverts each took the path.
- **`send` of the watched file did not undo the correction after the loss.** It printed "accepted earlier". A file that predates its store now gets one new ID from `send`. If its content already
  has the path, the base takes it for a duplicate: no delivery or hook was repeated (`TestSendOfTheWatchedFileUndoesACorrectionOfALostStore`).
- After a restore of both ends, unchanged watched files needed the step `resume` but not `accept-versions`, and were delivered again, as P5 says. A correction that both had forgotten then lost its path,
  which is a known issue.
