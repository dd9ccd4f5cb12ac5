# A week of three fleets on real processes

`govan`, a circuit with depots and late acks, and the tenfold fleet should each run for seven offered days, deliver every file, agree
with the simulator's `byte_p99` within 10%, and keep every relay under 256 MiB. The runs had 12 cores and 40 GiB of a busy 32-core VM.
[The manual](release-measurements.md#whole-fleets-of-release-030) has the results. They replace those of
[what was not repeated](release-measurements.md#what-was-not-repeated-for-release-030) for `govan` and the tenfold fleet.

I expected a relay's memory in the tenfold fleet to be the obstacle. It never was: the obstacles were CPU time, the emulator, and the
sum of 629 processes' memory.

## Fitting the tenfold fleet
A week of `govan` costs about 4,200 CPU seconds, and the largest item is an Ed25519 check for each piece. `--scale` keeps each file's k, so
it does not help. Dividing sizes and rates by 40 in the description, and raising the scale instead, keeps nodes, contacts and files and
leaves a fifth of the pieces. In `govan` that took a day from about 600 to 320 CPU seconds, and moved the simulated `byte_p99` from 26.0 to
25.2 h. Halving the bytes, to fit the memory, moved it to 28.4 h, because control bytes do not shrink.

Profiles of the first days then showed three costs that a fleet with one station hides.

| Cause | Change | Effect |
| --- | --- | --- |
| For each offered file, the scheduler searched every holder's claims once for each older claim. That grows with the square of the stations. | It collects the blocked claims once. | A simulation of 0.2 offered days took 61 CPU seconds instead of 133, with identical output. `small-disk` is identical too, and no faster. |
| The emulator read a whole status after each slice, 28 times per contact. A status diagnoses the pending files and lists 600 nodes. | It reads only the node's own counts, and a whole status after the contact. | Requests fell from about a third of the CPU time to under a tenth. |
| A short slice could end inside the base's hello, which grows with the fleet. A contact without a hello never counted as drained, so the emulator waited until heartbeats had spent the rest of the budget. | Such a contact is drained. | Three pauses of 40 s in 1.5 days, and none seen afterwards. |

I took the third for a slow base at first, because the cores were idle. The base's log had gaps of 40.1 and 41.1 s, and one relay had
received exactly 16,384 bytes.

What remains is serial: the base nearly always has a contact, so its slices form one chain, and 10 to 45% of the cores stay idle.

## The full count did not finish
With 100,000 files a day, a day took about 370 s. The run's guard ended it on day 5.65, when the VM's available memory fell under 8 GiB:
its files had grown to 14 GiB and its processes to about 22, beside other jobs. It had accepted 568,462 files and delivered 481,240. It
gave no latency, and the guard deleted its history, which was my mistake. The guard had already ended the simulator, which needs over 7 GiB.

The relays' mean RSS was 36 MiB on day 1, 41 on day 2, 45 on day 4 and 50 on day 5.5, and the largest in those four samples was 91 MiB.
In an earlier attempt, the highest peak of the first 1.5 days was 111 MiB. The base had reached 211 MiB.

With 20,000 files a day, the week took 44 minutes and 12,500 CPU seconds in the daemons, so most of the cost is per contact and not per file.
The median relay's daily peak stayed between 56 and 59 MiB from the third day on. At the full count, I did not see the RSS level off.

## The circuit's tail differs
The first emulation of `circuit`, seed 201, had a `byte_p99` of 63.9 h against the simulator's 45.1, although the medians and the link bytes
were within 2%. Changing the scale by up to 4% kept the simulator between 44.9 and 45.5 h, so I concluded that the daemon differed. **That test
was wrong**, because it kept the simulator's seed. A station plans with six sampled futures, and a daemon seeds them with its random epoch. With
`--seed` 2 to 7 the simulator gave 64.3 h once, and 45.0 to 46.4 h otherwise.

In a second emulation, which I stopped on day 4, 1.3% of the week's bytes were again that slow. They were accepted between hours 28 and 35,
before two trucks were destroyed and a snowmobile stopped for three days. With no ack for five days, their latency depends on whether one more vehicle got
a copy. A smaller version, with 500 files a day for three days, was cheap enough to repeat:

| | `byte_p99` in hours | median |
| --- | --- | --- |
| six emulations | 33.6, 38.2, 47.7, 57.6, 59.3, 80.5 | 52.7 |
| six simulations | 34.8, 34.8, 44.6, 60.4, 63.4, 64.5 | 52.5 |
| the same with 48 futures at the station | 31.5, 33.0, 34.9, 37.5, 52.3, 56.8 | 36.2 |

From that I concluded that the difference was chance. **A third emulation at the full count gave 64.2 h**, and three slow results of
three, against one of seven, are unlikely by chance. Something in the daemon probably favours the slow outcome, and I did not find it. It sends
12% more control bytes than the simulator charges, which matters only at the full count, but a simulation at a 4% smaller scale was not slow with seed 1.
The next step is to compare the station's plans between hours 33 and 65. Scenario seeds 202 and 203 were planned, and not run for lack of time.

More futures may shorten the tail, but six runs of one
fleet do not show that, and the other parameters were fitted with six. I left the scheduler as it is.
