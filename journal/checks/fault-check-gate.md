# The promises under faults, with the gate and the peer's record

A model that wrote none of the code checked the [five promises](../../docs/promises.md), and that upgrades keep tunnels, against what clients sent and got.
The tool was the outside rig's `record-chaos`: nine real daemons with a lighthouse, a relay and three NATs, eight paths, and 50 s of uneven UDP and TCP.
It judges by the brief, so it also reports what the manual excuses. Two or three jobs shared three cores of a busy machine, so times are loose.
The first five seeds ran 557f4c2, and the others builds from 6fdf69f on. Streams were not yet offered.

## By promise

| Promise | In 15 runs of ten fresh seeds, with 5.7 million packets |
|---|---|
| 1. No packet twice, or under the wrong keys | Held. None was made up or damaged |
| 2. Order | Held, but for what Nebula's own handshake queue reorders |
| 3. One tunnel and Nebula's bytes | Held, with 1.6.1, 1.9.5, 1.10.3 and 1.11.1 |
| 4. Flows resume in 3 s, and TCP is exact | No wrong byte. **Stalls of over 3 s on five seeds,** below |
| 5. No orphans | Held, in the host that was left alone at each end |
| Upgrades from da8302b, and back | All succeeded |

## By seed

| Seed and fleet | Faults | Misses | With da8302b in our place |
|---|---|---|---|
| 81101 new | All | A relayed pair waited 3.0 s after a restart, in 1 run of 3 | None in 1 |
| 81102 mixed | All | 3.1 to 6.6 s after a restart with seven paths flapping, in 3 runs of 4. Once, TCP waited 3.8 s with seven narrow, and a few packets were lost untraced | 4.1 and 4.2 s, in 2 of 3 |
| 81105 mixed | All | Up to 4.0 s after a restart, Nebula's reordering, and a few datagrams lost beside a one-way fault | The same, up to 3.3 s |
| 81106 mixed | Upgrades both ways, kills, narrow and dead paths | With seven paths narrow, TCP with a 1.6.1 stalled for 13 to 18 s. Between Laneways it stalled for 3.4 s, and 9 s behind that relay | 13.5 s with the 1.6.1, and no other |
| 81107 Laneways | Upgrades both ways, long pauses and loss, on full paths | TCP's timeouts of up to 38 s after pauses, so one transfer had not ended. A paused sender's backlog overflowed the path's queue | Three had not ended, and the same overflow |
| 81109 mixed | Renewals and pauses, under a rate cap | A host dropped 673 packets at its cap | Thousands lost |
| 81103, 81104, 81108, 81110 | All; 81108 with IPv6 and full paths | None | |

The stalls between Laneways in 81106 were not traced. In eight more runs of each build, neither had such a TCP stall. UDP into a NAT stalled for 3.9 s in one of ours, and for 3.0 and 5.4 s in two of da8302b. In two runs, one with each binary, a daemon took 20 s to exit. One had logged its end and had been killed, so it was probably waiting in the kernel.

## In simulation

4,000 drawn stories of a pair, busy or idle, with NATs, relays and up to three faults, ran at da8302b and here. None doubled or reordered a packet, or left one at a gate.
Stalls of over 3 s numbered 160 and 157, and the longest had a Nebula behind a NAT on a dead path. In 509 of them a scratch build checked each seal, and no key used a nonce twice.
A check by index on the wire gives false alarms: probes, and a second answer to one message 1, repeat an index and a counter with no key in common.

Aimed stories found what drawn ones missed: [three regressions at the gate](../gate.md#three-regressions), [one in calling our own relay](../bugs/host-does-not-call-its-relay.md), and [echoes that took dead paths](../bugs/echoes-take-dead-paths.md).

## Other scripts

Of 48 of the rig's regression scripts, 45 passed at 557f4c2. One found the machine too slow, and `check-dead-paths-from-nebula` is listed as failing at da8302b too.
`check-dead-paths-to-nebula` was then run alternately: TCP's longest stalls were 5.8, 1.8 and 6.0 s at da8302b, and 3.2, 1.8 and 1.2 s here.

With `tun.mtu: 9000`, UDP of 8,950 bytes reached a 1.11.1 whole over IPv4, with and without segmentation offload, but for one with DF that drew the ICMP error. Over IPv6 so did plain datagrams.
The first offloaded IPv6 write drew that error, and the sender's kernel refused the later ones.
