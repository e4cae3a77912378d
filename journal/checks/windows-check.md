# An independent check of windows and repair

The tester is a model that wrote none of this code. All runs had `lanes.windows: true`, fresh seeds, and three or four cores of a busy, shared machine.
So doubles, order and nonces count in every run, and a time counts only beside a run with windows off.

## The checkers

TCP hides a doubled or reordered segment, so both checkers compare what entered one TUN device with what left the other.

- An outside recorder shares no code with the project. Nine hosts (this build, da8302b and Nebulas; three NATs and a relay) exchange checked TCP and numbered UDP over paths that lose up to 1%.
  It also records every datagram on the wire, and inside relay frames. Two with one index, leg and counter must have one tag.
- `lanelab chaos` counted bytes, so **it passed a build that reorders repairs**. It now also demands that what is delivered is a subsequence of what was sent.

| Planted in a scratch build, where a repair fills a gap | Outside recorder | `lanelab chaos` before | After |
|---|---|---|---|
| The repair is delivered twice | caught | caught | caught |
| Its first 50 bytes are delivered after the rest | caught | every promise held | caught |

Two first tries were wrong. The nonce check did not compare tags, and took tails, which are sent again byte for byte, and lane control, which has its own key, for repeats.
The first planted reordering also damaged the data, so that the old checker seemed to catch it.

## Wrong answers

| Found | How | Now |
|---|---|---|
| **A packet was delivered twice.** The receiver closed its last tunnel unknown to the sender, and forgot its streams. The sender carried them to the next tunnel, and sent again what was not acknowledged | By reading; then on real daemons, in one of two lost closes | Fixed: a carried stream cannot begin. Eight lost closes were clean. `TestStreamIsNotDeliveredAgainAfterItsReceiverClosedTheTunnel` |
| In the same case an older stream was acknowledged, and held for a start that could not come: 3 MB of 3 MB | By reading | Fixed likewise. `TestTransferGoesOnAfterItsReceiverClosedTheTunnel` |
| Unfinished records were outside the budget: 512 MiB for each lying peer | By reading | Fixed. `TestUnfinishedRecordsCountTowardTheBudget` |
| **TCP stalled for 8.5 s after a failover to a slower path**, from 60 to 2 Mbit/s at 40 ms. With windows off it was 1.0 s. The sender's queue could last 3 s, and TCP's retry waited behind it | From a stall of 4.6 s under random faults | Better, and not cured: see below |

### The failover to a slower path

Two CUBIC and two BBR transfers. Four paths of 60 Mbit/s die, and leave four of 2 Mbit/s. The round trip is 40 ms, and queues are 30 ms.

| Build | Runs | Longest stall, s | Runs over 3 s | Latest packet, s |
|---|---|---|---|---|
| Windows off | 8 | 1.0 | 0 | 0.7 |
| As first landed | 2 | 8.5 | 2 | 4.6 |
| fa2481e drops what has waited 200 ms and two round trips | 11 | 12.3, and unfinished | 1 | 6.0 |
| 0225be4 also gives up old repairs | 12 | 3.3 | 1 | 1.3 |

At fa2481e what was in flight was still repaired for 5 s, while 197 newer packets in a row were dropped. At 0225be4 the other eleven runs stalled for 1.2 to 2.2 s.

## What held

Ten recorded runs of nine hosts had windows on, and two controls had them off. Their faults were dead, one-way, flapping, narrow, swapping and doubling paths; kills, pauses, closes and renewals;
rate caps; CE marks; a rekey every 1,500 datagrams; and upgrades from da8302b, to the same build and back. None had a double, a reordering, a wrong byte, a repeated nonce,
a new byte to Nebula or an orphaned lane. The race detector reported nothing in one of them, or in a run of two hosts. Promise 4 did not always hold:

| Run | On | Off |
|---|---|---|
| Overlapping path faults and 1% loss, seed 107377, at fa2481e | Three TCP stalls of 3.4 to 4.1 s, through the relay | None |
| The same at 0225be4 | None | |
| Every fault, seed 337819, at 0225be4: TCP from a Nebula | 3.3 s | 3.5 s |
| The same run: all that a host behind a random-port NAT sent through the relay, while seven paths of eight were dead | **10 s, the whole fault** | None |

The last is probably not the windows' doing. That hop carried no chunk. A port of such a NAT works in both directions once in 64 times, and 61 were tried. One control does not prove it.
Earlier runs had stalls of 3 to 5 s with no control, and the race detector's fleet was too starved for its times to count.

## Workloads that it was not tuned to

On and off took turns, on three seeds. These are medians. The first two rows, and perhaps some trials of the third, predate fa2481e, which leaves short, clean paths without streams.

| Case | Rate, on / off | Gbit for each CPU-second, on / off |
|---|---|---|
| `flows1000` | 2.14 / 2.37 Gbit/s | 1.05 / 1.33 |
| `gateway`, out | 8.67 / 9.95 Gbit/s, with ranges that overlap | 7.09 / 7.11 |
| `zipf` | 32 / 35%; a median pull takes 181 / 130 ms | 1.70 / 1.91 |
| `jitter` | 89 / 91% | 0.57 / 0.68 |
| `cross` | 100 / 90% | 0.30 / 0.43 |
| `clients` | 96 / 98% | 0.030 / 0.042 |
| `lossy` | 100 / 30% | 0.097 / 0.055 |
| `nat-gateway` | 79 / 71% | 0.25 / 0.23 |

`files40`, `callers-8k`, `relay60`, `window` and `busy/16/starved` were no worse. Of eleven `random` networks, one run each, three were worse by over 5 points:
seeds 236088193 (67 / 79%), 236088194 (101 / 109%) and 520040033 (89 / 95%). One was better by 14.

[`experiments/replies`](../../experiments/replies/main.go) times answers of 20 kB to 1 MB, and short files. Most medians were level.
The exception is 300 clients with answers of 20 kB at 20 ms: 106 ms against 35, and 70 against 40, in two trials of three. On starved cores and a short path they once took 656 ms against 6.
Windows off had bad trials too, on the short paths, so this needs a quiet machine.

`lanelab chaos --set lanes.windows=true --hosts 5 --faults paths,links,upgrades` kept every promise at 0225be4 (45 s, `--round-trip 8ms --path-mbit 20`, seed 508259636).
At e1f7d93, with real clients on three cores, it broke promise 4: one pull between Laneway hosts stalled for 3.08 s, and flows with Nebula for up to 5.9 s (seed 237213847).

Not tried: runs of ten minutes, rates above 10 Gbit/s, an application that reads slowly, and a lying peer on real daemons.
