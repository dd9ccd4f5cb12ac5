# An operator's check of a large fleet, and of corrections

A tester (a model) who had not written [the gossip of a large fleet](gossip-in-a-large-fleet.md) or [the corrections](corrections-across-a-lost-store.md) used them on real processes.

## A vehicle forgot the acks that its feeder needed

Vehicle A serves a station and never meets the base. It hands its files to B, which serves another station. If 12 hours passed before they met again, B had forgotten the ack. A still had
B's old holdings, so it offered nothing, and B never asked for that ack again. After 84 hours and four meetings, A kept its pieces and the station its copies, without a warning. A spare copy on a vehicle behind B stayed too.
All three such histories passed with 5 stations. Vehicles now keep their acks, and they pass with 70.
