# Stays, trips, plans and the backlog order, used from the manual

## Method
A model that had not read the code ran a base, a station, a truck and a gateway as real processes, with only the manual and `--help`. The truck's link went through
a proxy of 100 kB/s that could go silent. It gave `plan import` 29 files and `trip` 20 command lines, and used the driver's page with `curl`.

## Faults found
| input | result | now |
| --- | --- | --- |
| a plan with dates, which the manual promises | "is not a number" | ISO dates are read. `3/1/2030` is refused with the form to use. |
| Unix times that a spreadsheet has rounded, `1.79960E+09` | **accepted,** as a contact of no length, 58 minutes early | refused |
| a plan that names `hut_2.b`, which is a valid node (found while fixing the dates) | refused | accepted |
| `--start 2100-01-01` (reported by another tester) | **replaced the plan** with one that no forecast follows and `plan list` omits | refused |
| `plan clear` at a node that had only heard of the plan | **"withdrew the plan",** which stayed in force | an error that names the node to use |
| an `.xlsx` file, or offsets mixed with Unix times | messages that missed the cause | they name it |
| `courier compare smoke`, the help's example | a missing `nodes.csv` | a hint to generate it |

## What held
- A BOM, CR or CRLF, UTF-16, semicolons with decimal commas, `sep=`, title rows, blank rows, capitals, no-break spaces and quoted thousands. 150,001 contacts are refused at once.
- Trips with unknown, capitalized or own names, and times in the past, out of order or across midnight. A trip survives SIGKILL. The page escapes its input and refuses a form without the key.
- `stay --wait` returns 10 s after the link goes silent, and exits with 1 if the daemon is killed. The hook reports each change of the advice.
- With `backlog_order = "newest"`, 20 files that arrived during a contact left in descending order, after two that had already been offered.

The credit is saved when a contact ends, so a kill returns it to its value before that contact: 41 s instead of 74. A kill during a stay therefore refunds that stay.

## Emulations
Three fleets of `station-errands` (seeds 41 to 43) offered four days of files at `--scale 0.001`. Their base became a gateway with an hour's outage a day. Each run killed six relays or
gateways during a contact, and stepped three clocks by 2 hours, -1 day and 400 days. No run had a violation or an undelivered file. The simulator's figures are in parentheses.

| change against no input | mean latency, by fleet | `byte_p99`, by fleet |
| --- | --- | --- |
| `--stays 0.1` | -7, -3, -6% (-10, -3, -15%) | -12, +12, -12% (+7, +2, -12%) |
| `--trips` | -6, -5, -7% (-16, -13, -8%) | +1, -16, 0% (-13, -29, -8%) |

With 280 to 570 files, `byte_p99` is a few files, so only the means resolve the gain. Daemons gain about half of what the simulator predicts, and are 6 to 19% slower without any input. I did not
find why. A scaled contact is about as large as the send window, so a daemon may offer all of it before a trip or a stay can change the plan.

A fleet of one station, 12 vehicles and 4 gateways (`gateways-one`, seed 41, two days) ran at `--speed 400`, on a VM with a load above 100. Its `byte_p99` was 20.5 h, and 28.7 h with 0.4.0 as
the nodes. The simulator gives 18.6 and 23.5 h.
