# A chaos check with no excuses

Succeeds the excuses of [long timeouts](long-timeouts.md), and closes most of the gaps that [the first closing check](closing-check.md#what-the-checker-misses) lists.

## The problem

The check failed paths and hosts together. Any stall that touched a host's fault, or a Nebula pair's sick path, was excused for 60 s: about 2,000 in a
30-minute run, in up to a third of its time. A further excuse read TCP's timers from a trace. The real clients' stalls were not judged. And the check
looked only at what applications received, so it could not see the TCP keep-alives that the daemon forged, which reset healthy connections.

## What replaced it

| Before | Now |
|---|---|
| Paths and hosts fail together | Each group is chosen by `--faults`. Paths alone is the default, and nothing is excused |
| A host's fault excuses 60 s | The wait counts from the fault's end. It may be 3 s, or as long as in a fleet of Nebulas under the same seed at the same time, or for TCP twice that |
| curl, rsync and iperf3 only had to finish | Their stalls count. A tap shows when the client's kernel acknowledged more data |
| Only silence was judged | A UDP flow that still loses over 15%, from 3 s into a fault, has not left the path |
| Order and copies at Nebula were not judged | They are, except while the network itself reorders |
| No check of made-up packets | The ledger, below |
| Clean paths | Plain links with jitter and cross traffic. Quick flapping, changing routes, failing links and upgrades are new faults |

TCP gets twice the control's wait because its retries double: of two fleets that are equally good, one may need one more.

## Matching deliveries to what was sent

Packets cannot be compared whole, since offloads cut and join them on the way. Three designs were weighed, and only the last was built.

- *A mark in each packet*, such as a keyed hash in the IP ID. Segmentation rewrites the ID, and the traffic would no longer be a user's.
- *A Bloom filter of what was sent.* It does not count copies, and every delivery would still have to travel to the checker.
- *A ledger.* The key is the header without the fields that segmentation changes. A range of TCP data adds a step of +1 at its start and −1 at its end,
  and a delivery adds the opposite. What was sent and delivered cancels, however it was cut, so memory holds only losses. A negative running sum is a
  made-up or doubled byte. Ledgers add, so the drill's machines each keep their own.

In the drill nothing cancels until the end, and each acknowledgement would be an entry. So 31 connections in 32 are keyed there without the acknowledgement
number, window and options. That still finds a keep-alive or a reset, but not a forged acknowledgement that takes a lost one's place.

The losses that remain in the ledger also explain stalls: each one is printed with the times at which its segments were lost.

## Does it catch anything?

`70a696f` passed the old check. With real clients and Nebula 1.6.1 to 1.11.1:

| Run | Made up, of those delivered | Reordered at Nebula | Stalls, or flows still on a sick path |
|---|---|---|---|
| Paths, clean, 50 s, seed 146777260 | 10 of 1.4 million | 6 | 19 |
| Paths, plain, 60 s, seed 956521670 | 0 of 1.4 million | 0 | 0 |
| Paths, plain at 25 Mbit/s, 100 s, seed 862637184 | 12 of 2.1 million | 6 | 24, one a TCP stall of 3.5 s |
| Hosts, clean, 120 s, seed 62344146 | 10 of 3.1 million | 0 | 0 |

Every made-up packet was an empty segment from a Laneway host to a Nebula. One minute can miss all of it, so long runs are still needed.

## Wrong guesses

- **The first test of quick flapping passed on the old code**, 6 times of 6. It began the fault as soon as the lanes were up. With 2 s of settled traffic first,
  8 light flows or 16 heavy ones stayed on the path in 6 labs of 6, and a single flow in none of 3.
- **Loss beside a sick path is not always the path's.** An untuned Nebula's socket dropped a fifth of a flow for a second, and a tunnel's own transfers made a healthy
  path drop 17% of another. So a pair with Nebula, whose one path the wire shows, is judged by its loss only while that path has a fault. Its stalls always count.
- **A real client's wait must start at its first SYN.** On an overloaded machine curl once took 15 s to start.
- **A packet socket's queue was too dear.** On starved machines the recorder fell behind, even with 256 MiB, so it now reads a ring.
- Plain links cost about 6 cores for one fleet, so CI keeps clean paths.
