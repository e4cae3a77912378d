# Where a relay's capacity goes

Eight relayed transfers filled [85 to 86%](checks/first-windows-timed.md) of eight paths of 100 Mbit/s, where direct ones fill 102%. The target is 90.

## The account

[A census](../experiments/relay-lanes/census.py) sorted what the relay sent in one `relay2` at 74acca17, on five busy cores. That run had 84.7%.

| Of 800 Mbit/s | Mbit/s | Points of capacity |
|---|---|---|
| Chunks, each of 1,514 bytes | 689 | |
| TCP's acknowledgements: 166 bytes for each 4.3 chunks | 17.5 | 2.2 |
| The streams' Acks: 160 bytes for each 22 | 3.3 | 0.4 |
| Reports and probes, of the pair and both hops | 1.3 | 0.2 |
| Pieces, fragments, short chunks | 0 | 0 |
| **Idle** | **89** | **11.1** |

A framed chunk holds 1,392 bytes and "capacity" counts 1,388. So the frame costs 2.9 points against a direct pair, and yet the ceiling is 100.3. The chunks held 633 Mbit/s for a goodput of 621: the rest is inner headers, and the census's sampling.

Paths were idle for three reasons.

1. **Acknowledgements can cost twice.** They are light flows, so most take one path into the relay and one out. Two lanes ran at 71 and 78 Mbit/s beside others at 86 to 98, and each left its other hop as far short.
2. **Two equal bottlenecks in a row cannot make up for a stall.** A trace of all 16 queues showed gaps of 2 to 8 ms, where a window holds 2 ms of queue for both hops. Which thread stalls was not traced. The lab's own are suspects, as they carry each datagram twice.
3. **At 60 ms, the start.** Connections that are opened in turn begin on one path, and leave slow start there.

## Removing each

These are medians and ranges of six seeds, on 10 or 12 cores of a 32-vCPU EPYC with three labs side by side. [The switches](../experiments/relay-lanes/capacity-switches.patch) apply to 03efa975.

| % of capacity, at 74acca17 | `relay2` | `relay60` |
|---|---|---|
| No change | 87.3 (86.1–89.4) | 85.4 (78.8–86.5) |
| Four connections in 0.4 s open the lanes. The rest of this column has that too | | 87.7 (86.0–88.4) |
| The network carries datagrams under 400 bytes for free | 90.8 (87.3–92.2) | 93.3 (87.9–95.3) |
| Windows have 10 ms more slack for late Acks | 87.8 (86.8–90.8) | 87.8 (87.5–89.7) |
| Acknowledgements are placed as heavy flows | 86.6 (86.3–88.3) | |
| Both of those | 86.9 (85.4–89.2) | 87.6 (76.4–89.4) |
| Windows steer for 3.9 ms of queue | 87.9 (86.7–91.3) | |

With free acknowledgements, single runs on five busy cores gave 88.6. A target of 6 ms made that 94.6, and paths of 10 or 20 Mbit/s, which leave the cores room, 96.1.
In one run with real acknowledgements, 6 ms gained 2 points. It was not kept, as everyone who shares the path would pay for it.

## The decision: fewer acknowledgements

TCP acknowledges each write to the device. A fast stream's reads are [coalesced](queued-chunks.md), but not under 256 Mbit/s. The end of a relayed stream of 32 to 256 Mbit/s now reads at every second tick, 1.6 ms apart, while its chunks say that a queue stands. Nothing is dropped or made up.

| The end reads | TCP's acknowledgements, Mbit/s | `relay2`, four runs at 03efa975 on five busy cores |
|---|---|---|
| At once | 17.9 | 89.1 to 90.6 |
| Every 0.8 ms | 11.7 | 90.0 to 91.6 |
| So does the relay | 12.4 | 81.7 to 94.0 |
| **Every 1.6 ms** | **7.5** | **90.6 to 95.2** |

The relay still sends what it reads, as bursts would suit no short queue. Here are six fresh seeds of each, in turn, on 10 cores of the quiet machine:

| % of capacity | 1901dd60 | With this change |
|---|---|---|
| `relay2` | 86.7 (85.1–87.1) | 90.8 (90.4–91.6) |
| `relay60` | 91.4 (90.0–92.1) | 94.4 (92.6–95.3) |
| `nats-init` | 86.0 (84.5–87.4) | 90.5 (**89.0**–91.3) |
| The three daemons' cores | 3.5 to 4.1 | 2.9 to 3.3 |

Other changes had by then raised `relay60`, so the earlier opening of lanes was left out. Any four requests in a row would have cost NAT sessions.

## The outside script's 77%

`user-hard-nats-get-no-lanes` counts against the wire rate, from the first byte, with `init`'s MTU of 1,300. At its own rate it fills five cores, where 74acca17 gave 32 to 33 and this change 38 to 44, in three runs each.
On paths of 20 Mbit/s they gave 75 to 78 and 77 to 79. One run of 74acca17 failed in the script's set-up. There the account is:

| | Points |
|---|---|
| A chunk holds 1,292 bytes of 1,414 | 8.6 |
| Acknowledgements, of which slow paths have more. With them free, three runs gave 85 to 86 | 7.5 |
| The first second, at two thirds of the rate | 2.5 |
| Inner headers and idle paths, by subtraction | 3.4 |

It was not run at its own rate on a quiet machine after this change.

## What is left

- **Crowded cores.** On five, under a load of 50 to 80, `relay2` had 87.0 to 87.4 at 03efa975, 74.6 to 83.5 at 1901dd60, and 76.9 to 88.9 with this change, in three runs each. `nats-init` once had 72. The windows' shorter queue came between the first two, and fits the second reason above. It was not bisected. fceac8bb then brought the longer queue back on short paths: one run had 93.1 with it, and 74.8 without.
- About one run in 15 had 75 to 82% where its like had 87. In the one that was read, a hop left one path of eight unused for the whole run.
- Another flow on the same lane of the last hop also waits up to 1.6 ms.
- Streams under 32 Mbit/s a lane, and striped ones, are still read at once.
