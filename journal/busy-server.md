# A server with hundreds of busy clients

**Problem.** With 300 clients pulling, half of a server's CPU went on control. Each client had 8 lanes, its own probe trains and 100 reports a second, however little it carried.
[Back-pressure](back-pressure.md) has the same for light peers.

**Decision.** A host with many busy peers says so in each report, as QUIC's ACK_FREQUENCY does. Both ends then report less often, rest their schedulers, and open lanes by the number of transfers.
The rules are in [the details](details/mechanisms.md#under-load). Below 20 busy tunnels nothing changes.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where the delay travels | In reports. A lost one costs a search, whose answer repeats it | In the Hello, which costs two datagrams for each peer just as the host is overloaded. Not built |
| Who is slowed | A tunnel by its share of the host's bytes | All alike. One large job beside 300 small ones would lose its lanes. Not built |
| Where one transfer goes | On the base. 32 tunnels keep one lane and a scheduler, to fill what hashing leaves empty | All on their bases. That filled 8 paths with 100 clients, but by arithmetic 30 clients leave 38% of 32 paths empty |
| The rate cap's skipped reports | The same mechanism | Its own, which is deleted |

## What each change gained

`TestBusyServerFillsItsPathsWithLittleControl` has 100 clients on 8 × 50 Mbit/s. Reports every 20 ms would alone be 10,000 datagrams a second. Each row adds to the last, and other work landed between some.

| Change | Control datagrams a second |
|---|---|
| The delay, and no lanes for single transfers | 1,600 to 2,000 |
| 32 tunnels keep a scheduler | 2,400 to 3,100 |
| It plans only just after a train, and two losses are put down to chance | 1,500 to 2,200 |
| It runs a quarter as often, and loss is judged against the crowd's mean too | 1,400 to 1,500 |
| Without the two losses, and with no new lane on a lossy base | 1,400 |

The last row is for failover. A transfer on a lossy path was given a lane on another, unproved and as lossy, and had to find that out again. That missed 3 s on 1 seed of 33, and now on none of 40.

## Real daemons

A server on two cores of a quiet machine of 32, with 300 clients, for 5 s. Three runs were taken in turn, and the third, in brackets, met a noisy host.
The code had the first two rows above. **The final code was not timed there.**

| Gbit/s; Gbit for each server CPU-second | `busy/300/open` | `busy/300/shaped` |
|---|---|---|
| da8302b | 4.8, 5.5, 5.8; 2.4, 2.7, 2.9 | 1.82, 1.83, 1.82; 0.91, 0.92, 0.92 |
| With streams | 5.3, 7.4 (6.8); 2.7, 3.7 (3.4) | **0.78, 0.73** (0.94); 0.39, 0.37 (0.59) |
| Without | 7.5, 8.4 (4.0); 3.7, 4.2 (2.4) | 1.84; 0.97. Two runs were cut off |

The server made no failover in those ten runs, and da8302b made 3 in one of six. Streams also took 230 to 370 MB, against 90. So a crowd now has none. Why they cost so much there was not profiled.

The rival could only be run on four cores of a shared machine, where the clients' daemons starve. Each cell is one run.

| Gbit/s; for each CPU-second | Laneway | The rival |
|---|---|---|
| 100 clients, and the server on one core | 4.7; 5.7 | 1.9; 2.2 |
| The same with 40 clients of 7 connections, and `lanes.count: 0` | 3.8; 4.1 | 2.0; 2.9 |
| 100 clients on two cores, and the server on two. Different seeds | 2.9; 4.0 | 6.7; 6.6 |
| The same on 8 × 250 Mbit/s | 1.1; 1.7 | 1.6; 1.7 |
| 300 clients on two cores, with the final code | 1.6; 3.4 | 1.9; 2.7 |
| The same on 8 × 250 Mbit/s | 0.3; 0.5 | 1.0; 1.5 |

Before this work, those 300 unshaped clients got 0.3; 0.3, and the rival 2.3; 2.9.
**Twice the rival's figure is missed, and with starved clients the rival still carries more.** On shaped paths 300 starved clients got a quarter of its rate, which was not traced. It [did not recur](busy-server-timed.md) with the clients on four cores. 1,000 clients were not run.

## The roofline, and what is left

16 clients get 15.5 Gbit for each CPU-second, with full super-packets. With 280 connections and no lanes, control was 2% of a saturated server.
Writes of acknowledgements to the device were 33%, as TCP sends from inside them. Reads were 16%, sends 14% and the cipher 13%.

- **Short super-packets.** They averaged 6 kB. Linux sizes them by a connection's rate and least round trip, and a connection that opens under load never sees a short one.
  `tcp_min_tso_segs=32` made them 36 kB, and raised 4.1 to 5.9. A queue of its own for SYN-ACKs might gain as much with no sysctl. It was not built.
- **Starved clients** spend a third of their CPU on data. Go's monitor and scheduler took 21%, and the readings of `hostload` 12%. Those are now rarer where they are dear.
  With the crowd's memory below, that took 100 clients from 1.5 to 2.9 Gbit/s. Neither was measured alone.
- **Uploads** may open 8 lanes before the server's first report says otherwise. They were not measured.

## Wrong guesses

- **Coalescing the server's reads** of acknowledgements, at 0.8 and 2.4 ms, gave 0.55 and 0.54 Gbit for each CPU-second, against 0.58, with 40 clients on 8 × 50 Mbit/s. That the trial's switch took effect was not checked.
  A profile of the cores then showed control at 40%: proofs for 30 useless moves a second, and tests for loss that every client had.
- **Shares alone.** When transfers begin, every rate is 0, so each passed for the only one, and 112 of 300 opened 8 lanes. Each now has a prior.
- **The present count.** A third of starved clients are stalled at any time, so the count dipped. It now fades over 3 s.
- **Fewer trains cost some knowledge.** With 45% lost at the hub, 1 seed of 20 now has two false failovers in `TestOverloadedServerIsNoFault`, which allows one. None had before.
  Twelve spaced probes before the verdict, in place of a burst of four, cured one seed, and another then failed. That was not traced.

## `replay` drops

A second copy of a TCP segment on a lane now counts as `repeated`. The server's `replay` went from 16 to 78 a run to 0. The lab duplicates nothing, so they were the clients' tails.
The receiver cannot tell such a copy from a network's or an attacker's, so those count as `repeated` too if they hold TCP.
