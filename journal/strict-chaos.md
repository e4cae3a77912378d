# A chaos check with no excuses

Succeeds the excuses of [long timeouts](long-timeouts.md), and closes most of the gaps that [the first closing check](checks/closing-check.md#what-the-checker-misses) lists.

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

## One run with everything

Running paths apart from hosts hid what they do together, and the fleet had no NAT, relay or IPv6. Now one run has all four groups of faults. Its first host is lighthouse and relay, and has no
outage, which would excuse the waits of every other pair. Two Laneway hosts are behind NATs, and public pairs know each other by either family. CI requires that each kind of route was in use.
Its known misses cover only pairs with Nebula: real clients' stalls and lasting loss between Laneway hosts now count. They could not be deleted, as most runs still have one with Nebula.

Of 19 runs while these were found and mended, 12 passed. Of the 10 on two cores, 9 did. The machine was shared. Apart from the two narrow paths below, no UDP flow was silent for over 2.9 s. The last run
failed, so the test is not yet steady.

| What failed | Cause | Now |
|---|---|---|
| Names left in a table | A lighthouse keeps DNS names for a week, by design | The table is listed among those that outlive tunnels |
| Reordering at Nebula, with no move | The lab. A change of a path waited 10 s for the kernel's lock on devices, and new routes waited behind it, so they came 8 s after their announced time | Routes have a lock of their own |
| UDP to Nebula silent for 4.1 s on a narrow path | Eight long knocks must be lost, and they left a round trip apart. That the round trip had grown is inferred | Twice as close. In the simulation, with 80 ms of jitter, the median fell from 2.07 to 1.78 s and the worst of 60 from 2.71 to 2.53. That may not be enough |
| A Laneway pair lost 200 ms of a flow, 3.5 s after a path became narrow | Two lanes changed places just then. A transfer that its path has stalled looks like a small window on a long path; that this path was the narrow one is inferred | Both paths must have just passed something of full size, or are probed first. A first version did not probe, and so never exchanged flows of shorter packets |
| The relayed pair's large datagrams stopped for all 5.2 s of a narrow path, and its TCP for 7.4 | Only small probes followed relay frames | A full-size one goes each second. `TestRelayedPairLeavesAFaultyPathToItsRelay` has the case |
| A Laneway pair, one end behind the random NAT, lost a quarter of a flow each way, from 3 to 4 s into a flapping path (seed 267025428) | Not traced | **Open** |
| curl from Nebula, 6 s | A dead path met the first retry after a restart, a known miss. A partition followed, and the test's cap of 15 s counted that too | The cap is for each wait |

### Forty fresh seeds

[The third closing check](checks/closing-check-3.md#cis-run) passed 30 of 40. Eight of the failures were traced in its logs.

| What failed | Cause | Now |
|---|---|---|
| Tunnels left at the end, 3 runs | The lab closed them while a call-back of `punchy.respond` was still due | It waits those 5 s out first |
| UDP lost for 0.25 s, over 3 s into a narrow path (70916713, 994181921) | In the first, a flow of 0.5 Mbit/s counted as heavy, and took an idle lane whose path had become narrow. In the second the log had suppressed the move, which may instead have been the lane's own: a validation lasted until some lane failed. The lanes that changed places three times carried the other direction | A proof of full size lasts 2 s. A lane's move by choice needs one, and so does a slow flow's. In the simulation such a flow lost 42 datagrams of 151, and now none |
| The same for the relayed pair (250336815) | A cheaper link came back, and the one path that was tried on it was narrow. So the whole tunnel to the relay was narrowed to 540 bytes, and its base could take a narrow path. That relay frames were then lost there is inferred | All four trials are validated, and the link is measured only if all are narrow. With 2 paths of 8 narrow, 2 returns of 24 narrowed the tunnel, and then 0 of 24. No test keeps this, as the simulation has one link a host |
| TCP of the relayed pair, 3.7 and 4.3 s (241287353, 125510656) | The sender had been paused for 3.3 and 3.9 s while a path was dead. A round trip that long sets TCP's timeout to about 9/8 of it, and each connection waited that long twice. The checker excuses only the first wait when there is no control. Why a second was needed is not known | **Open** |

Validating every idle lane all the time was rejected, as it costs 6 kB/s a pair. Letting the scheduler's spares lapse after 2 s took `night60`'s slowest files from 113% of the ideal's time to 120%, on 24 seeds.
Probing only the path that a move has chosen gives 114%, and a goodput of 92.3% of the ideal for 93.0. Quick transfers and light flows that are spread still take a lane unproved. [The proof has since grown](proving-paths.md).

Afterwards the test ran once on each of the six seeds of the first three rows and two fresh ones. None left a tunnel or had a finding between Laneway hosts that failed it, but two failed with Nebula (507957271, 70916713).
In each, a blackhole began within 2 s of an outage's end, TCP lost segments for about 2 s, and it stalled for up to 3.6 s. They were not traced, and are **open**.

### Two cores

The fleet needs about 3.5 cores, of which the traffic and the recorder take a third. Lowering the paths' rate did not lower the load enough: the real clients' files stayed at 4 MiB, and each
pair has a floor of 150 datagrams a second. So seven hosts on two cores at 20 Mbit/s had dozens of stalls, of up to 8.9 s between Laneway hosts, where four cores at 50 Mbit/s had none over 2 s between them.
The files now scale with the rate. Under 8 cores the test has five hosts at 20 Mbit/s, and runs alone; no limit differs. It still keeps 1.8 cores busy.

The old test passed twice of twice alone on two cores, so its four failures, and the recorder's falling behind, were not seen again. Starvation is the inferred cause.
