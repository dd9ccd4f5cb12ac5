# Filling a lossy link

The targets: 97% of a bare TCP stream in a 2-minute window, and 85% of that lossless figure at 1% loss. The loss-based
formula gives one CUBIC stream about 4.7 Mbit/s at 30 ms and 1%, so the default could not do. All figures are Mbit/s from
`bench/goodput` on a shared 32-core VM (Linux 6.18) at a 30 ms round trip, unless stated.

## Transports

Bare streams without disk, 30 s windows, range of 6 seeds. Commit 39a3820 has the QUIC case.

| | 100 | 1,000 | 100, 1% loss |
| --- | --- | --- | --- |
| CUBIC | 95.1 to 95.2 | 683 to 688 | 3.9 to 4.3 |
| CUBIC, 4 connections | | | 15.8 to 17.0 |
| CUBIC, 16 connections | 94.7 to 94.8 | 942 to 949 | 62.0 to 63.6 |
| CUBIC, 32 connections | | | 90.6 to 93.5 |
| quic-go 0.66, one stream | 94.3 to 94.6 | 432 to 571 | 5.7 to 6.0 |
| **BBR** | 93.3 to 93.5 | 677 to 684 | 91.4 to 92.6 |

BBR is one socket option. Parallel connections need 32 to match it, a number that grows with the rate and the loss, and they
would turn one ordered stream into 32 partial pieces at each cut. QUIC does not help by itself, because quic-go's congestion
control is loss-based too; its 1 Gbit/s figure may be unfair to it, as the TUN devices have no UDP offload. BBR's price is 2% on
a clean link and a kernel module, which the package loads. Parallel connections are the thing to build if a site cannot
have that module.

## The send buffer

One stream stopping at 685 with either algorithm was a surprise. It is not the user-space shaper, which carries 949 over 16
connections. The limit is the 4 MiB at which send buffer autotuning stops. With `SO_SNDBUF` at 4 MiB, which the kernel
doubles, bare CUBIC reached 931 and BBR 888 to 930. The option is set only if `wmem_max` allows that size, because it also
switches autotuning off, and under a low `wmem_max` it would fix the buffer far below the default.

## Recovering BBR's 2%: failed twice

Every 10 s BBR shrinks its window to 4 packets for 200 ms to measure the round trip. Selecting another algorithm and then BBR
again resets that timer. Commit fc487de has both variants and the flags that measure them.

| | 100 | 100, 1% loss | 20, round trip rises from 30 to 180 ms (2-core VM, one run) |
| --- | --- | --- | --- |
| BBR | 92.3 to 92.6 | 91.4 to 92.6 (above) | 17.1 |
| restart every 9 s | 94.5 to 94.6 | 93.5 to 93.7 | **1.8** |
| restart only if the smoothed RTT is within 25% of the minimum | no gain | no gain | 17.2 |

The plain restart would have won the benchmark. But a restarted BBR inherits the socket's old minimum round trip, so when a
vehicle drives away and the delay grows, the window stays far too small. The guard removes that risk and also the gain: `ss`
showed smoothed round trips of 44 to 75 ms on these links, above the guard's 37.5 ms, and courier with it reached 91.1 from
the connection opening (one 30 s run). Both were removed.

## Through the binary

2-minute windows, timed from link up; `release-measurements.md` has the ratios.

| | 100 | 100, 1% loss | 1,000 |
| --- | --- | --- | --- |
| payload inside TLS (89cb00a) | 91.1, 91.4, 92.9 | 90.2, 91.3, 91.8 | 859 |
| payload beside TLS, and other changes (8e36e67) | 91.1, 91.3, 92.5 | 90.3, 90.5, 92.0 | 882, 913 |

Bare BBR beside them moved 92.1 to 92.6, so at 100 Mbit/s the protocol, encryption and disk together cost about 1% or less. Bare
CUBIC moved 93.0 to 93.9 in those runs and 95.2 in the first table; the cause of that difference was not found, and the busier
host is the likely one. Against 95.2, two of the three final runs miss the 97% target by 0.7 points. The figures for 5% loss
and for a killed relay are from 89cb00a.

At 1 Gbit/s, courier on tmpfs was no faster than on disk (903 against 911 in 30 s) and lay within the range of bare BBR,
so the gap to the 954 of 16 streams is not in the data path.

## Where the last 3% went

Against the best bare figures, courier had 96% at 100 Mbit/s and 93 to 96% at 1 Gbit/s.

**The host.** At a load average of 70, bare CUBIC fell to 92.7, bare BBR to 89.5 and 16 streams to 810 of 1,000. The shaper is a
process, and a late packet is lost airtime. A high scheduling priority is enough at 100 Mbit/s; 1 Gbit/s needs an idle machine.

**IPv6.** The results had two modes, 91.2 and 92.9, which looked like an effect of the seed. It was the IP version: discovery
dials both, and of 8 contacts 4 were on IPv6, whose packets carry 1,428 bytes instead of 1,448. The bare streams always used IPv4. A
discovered IPv6 address is now dialed 100 ms later. Two runs then gave 92.56 and 92.59 from link up, after 0.8 s of discovery.

**ProbeRTT, a third attempt** (9dd384e). The restart was allowed only while throughput was within 5% of its best and BBR's minimum
round trip agreed with the socket's.

| | 100, from link up | 20, round trip rises by 150 ms | 1,000 for 35 s on an idle machine, from the opening |
| --- | --- | --- | --- |
| BBR | 92.6, 92.6 | 17.1 | 905, 921, 925 |
| guarded restart | 94.4, 94.8 | 16.9 | **752, 797, 823** |

The guard solved the earlier failure, and the gigabit link showed a new one. The probable cause is that every restart repeats
BBR's start-up and overflows the queue: with the receive window limited to 6 MiB, the restart gave 902 to 912. By reading, a contact that idles while
the delay grows would also pass the guard. It was removed. What remains is ProbeRTT's 2%, about 0.35 s from the SYN to the first block,
and the packets in flight at the cut.

## Does an unprivileged daemon get BBR?

Read in Debian's `linux-source-6.12`, its amd64 configurations of 6.1 and 6.12, and Raspberry Pi's `bcm2711_defconfig`:

| question | answer |
| --- | --- |
| Is BBR built? | As a module, in all three. Debian's default is CUBIC. |
| May any process select it? | Yes. `ip-sysctl.rst` says that only Reno and the default are allowed, but `tcp_bbr.c` registers with `TCP_CONG_NON_RESTRICTED`. Only an administrator's own `tcp_allowed_congestion_control` withdraws that. |
| Does the socket option load the module? | Only with `CAP_NET_ADMIN` (`tcp_ca_find_autoload`), which the service lacks. |
| Do accepted sockets inherit it? | Yes, if it was set by the socket option (`tcp_minisocks.c`). |

The package already loaded the module. The unit file, which is also installed by hand beside a static binary, did not; it now
wants `modprobe@tcp_bbr.service`. No Debian or Raspberry Pi kernel was booted to confirm this.

The reading found a second gap. Every gigabit figure here relied on the buffer limits of the VM's Linux 6.18. Under 6.12, `wmem_max` is
too low for `SO_SNDBUF`, which leaves the 685 above, and receive autotuning ends at 6 MiB, which gave 886 to 901 against
905 to 925. The package now raises both.

## The send buffer again

Two-minute windows at 1 Gbit/s still gave 852 to 924 against 953. I suspected the 256 KiB limit on unsent data, which is 2 ms of that
link. `ss -ti` said otherwise. Windows of 20 s from the opening, at real-time priority on the busy VM:

| `SO_SNDBUF` | unsent limit | Mbit/s | time limited by the send buffer |
| --- | --- | --- | --- |
| 3 MiB | 256 KiB | 856 | 68% |
| 3 MiB | 2 MiB | 692 | 35% |
| 4 MiB (before) | 256 KiB | 887, 904, 913 | 20 to 52% |
| 4 MiB | 2 MiB | 801 | 5% |
| 8 MiB | 256 KiB | 833, with 285 MB retransmitted for an unknown reason | none |
| **16 MiB** | 256 KiB | 915, 920, 921 | none |
| 16 MiB | 2 MiB | 892 | none |

With 16 MiB, six 2-minute windows on the idle VM gave 928 to 933 against 955. The earlier six had the 100 Mbit/s cases running
beside them, so not all of that difference need be the buffer's.
