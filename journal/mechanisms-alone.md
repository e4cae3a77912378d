# What each doubtful mechanism gains alone

A review listed mechanisms that looked like much code for little gain, from reading alone. At f2ee2982 each was switched off by one line, and the tests near it were run. The simulation's figures are of three seeds.

| Mechanism | Switched off at | Without it | Decision |
|---|---|---|---|
| Copies of TCP's retries to a Nebula | `tail.urgent` | One of 64 transfers on a full path stalls for 14 to 17 s of 20 | Kept |
| Holds behind a Nebula relay | `handoff.holding` | 26 or 27 of the first 51 packets are lost after a slow handshake | Kept |
| A datagram each way stands for a report | `settleExchange` | 20 relayed pings take 288 datagrams, and a pinged server's failover 71 to 77, where its test allows 30 | Kept |
| One more tunnel for a Nebula that has gone back to a lost one | `rehandshake` | See below | Kept |

**The last one nearly went.** The whole simulation passes without it, and so does its own test with Nebula 1.11.1, because saved closes now end the lost tunnel first. But those need a state directory, which the lab always gives.

| Longest gap in `TestNebulaLeavesATunnelThatARestartLost`, s | With it | Without |
|---|---|---|
| With a state directory, on a busier machine | 1.2, 2.3, 0.6 | 1.3, 1.9, 0.8 |
| With none | 0.7, 1.0, 0.6 | **3.0, 4.0, 3.5** |

No test in CI runs the second row.

`lanes.give_way` is deleted, and [tails between Laneways](cost-of-streams.md) were measured and kept. The files for the frames' own MTU search and for skipped reports went with [relayed lanes](relay-lanes.md) and [back-pressure](back-pressure.md).
Trial datagrams for [firewall marks](bugs/mark-from-nftables.md), `listen.dscp: inherit` and live upgrade were not measured: users of da8302b rely on them, so they stay whatever they cost.
