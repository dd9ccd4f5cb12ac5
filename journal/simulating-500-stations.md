# Simulating 500 stations and their bound

The aim was 10 minutes and 8 GB each for two weeks of the preset `regional`: 14 million files and 336,000 contacts. Release 0.4.0 ran out of 10 GB in both. All
figures are single runs on a VM with a load of 100 to 200.

## The bound

Each station had a flow problem with the whole fleet, each step of the search copied every file, and the flags and the conversion to payloads copied them four more times. A
station's problem now has only the nodes that it meets, if the stations times the contacts exceed 2 million. All other nodes count as the base, which is a relaxation.

| `protocol-bound` | wall s | CPU s | peak RSS |
| --- | --- | --- | --- |
| 2 days | 82 | 62 | 1.5 GB |
| 14 days | 420 | 439 | 8.4 GB, with 2.8 GB live during the search |

The collector's target for a bound has since been lowered to 40%, which was not measured. A signal now abandons the computation, because one maximum flow cannot be interrupted.

## Bundles

Stations run `scheduler/bundling`. On `govan`, seeds 301 to 303:

| members; bundles | `byte_p99`, h | `urgent_p99`, h | peak pieces on relays, millions | CPU s |
| --- | --- | --- | --- | --- |
| none | 24.5, 28.9, 24.4 | 12.0, 12.5, 12.4 | 1.46, 1.62, 1.46 | 110, 120, 113 |
| 4 MiB; 64 MiB (the default) | 23.7, 29.8, 24.1 | the same | 1.35, 1.46, 1.31 | 105, 106, 113 |
| 32 MiB; 256 MiB | 24.5, 28.7, 24.1 | the same | 0.89, 0.90, 0.76 | 90, 94, 87 |

Neither size costs latency beyond the noise. I expected bundles to make `regional` small, but only 38% of its files have 4 MiB or less, so 620,000 a day still travel
alone. 91% have 64 MiB or less.

## The simulation misses its aim by far

Vehicles leave at about hour 6. The table has the CPU seconds until hour 11.2 of the first day, with two days of files.

| | CPU s | peak RSS |
| --- | --- | --- |
| claims skipped for a disk with room for any, and idle forecasts freed | 224 | 6.6 GB |
| and the forecast bounded to a neighbourhood | 193 | 5.9 GB |

Before the first change the claims took 23% of the time. A busy hour now takes about 100 s, and that was still growing, so two weeks need at least 5 hours.
Before the second change the rest was spread: gossip 36% (`Ledger.ListMissing` 22%), forecasts 20%, cohorts 15%. No single fix gains a factor of 30. These could:

- Run the links of disjoint nodes on several cores. Only the gateways' uplinks join the fleet, and they step at most once a minute.
- Let members have up to 32 MiB, which the table above permits.
- Keep vehicles from hearing of the stations of every other vehicle at their gateway.
