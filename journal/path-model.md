# One model for paths

This replaces the designs in [failover](failover.md), [surges](surges.md) and [overload](overload.md). Choosing among paths that work is in
[shared bottlenecks](shared-bottlenecks.md), and Nebula peers are in [the stock watch](stock-watch.md).

## The problem

Commit 70a696f had two failover machines, one for lanes and one for Nebula peers, each with its own timers, and a rule for every row of our table.
It had 314 constants in 12,394 lines. Once [the lab had plain links](realistic-lab.md), it stayed on flapping paths, and 16 clients on one full
link spent 15 to 26% of it on probes, since each took its own loss for a fault. Each rule that we might have added would have needed a guard against the others.

## The design

Package `path` takes its parts from standards, which have met more networks than our lab has.

| Question | Answer | From |
|---|---|---|
| Is the path in doubt? | Data has been unacknowledged for one probe timeout | RFC 7829, RFC 9002 |
| Is it dead, or is the peer slow? | A probe is lost only when a *later* one to the same peer, on any path, has been answered | RACK, RFC 8985 |
| Is it lossy, or flapping? | A cumulative sum of lost probes, beyond what this peer's paths usually lose. Losses within a round trip count once | Page's test, RFC 5348 |
| Is it narrow? | Four full-size probes lost in a row | RFC 8899 |
| How hard may we search? | Width and wait double together, so a silent peer gets a constant rate | |
| How much may a host probe? | One bucket with three priorities. Answers and acknowledged data fill it | gRPC's retry throttling |

The second row removed the most. A surge into a deep queue, an overloaded peer and a paused VM all delay every path alike, so no probe is ever
found lost, and nothing fails. The surge grace, the count of silent peers and the rationing went with it. The last row does the same for overload:
a host that is not answered earns nothing, and falls to 16 kB/s.

| Option | Verdict |
|---|---|
| Mend the old rules case by case | That had doubled the constants in one round |
| A heartbeat on each lane, as in BFD | 900 peers × 8 lanes × 20 a second, and it says nothing of full-size packets. Not built |
| Timeouts alone | The first draft. It is what made a deep queue look like death |
| Keep protocol version 1 beside 2 | Twice the code to test, for one release's benefit. Those peers get a base tunnel instead |

## What went wrong

- **A fixed loss threshold.** At 5%, 16 clients on one link made 950 moves in the simulation, since every path there loses more. The verdict is now relative to the peer's other paths.
- **Counting each lost probe.** One overflow of a queue takes a whole train, and failed every candidate at once. Hence one sample for each round trip.
- **Round trips alone as the measure of patience.** In a burst on an overloaded network the first answer takes seconds to come, and the search had widened by then.
  The peer's reports carry a timestamp, and their one-way delay shows the queue in half the time. That mended `TestBurstLeavesNoLastingQueue`.
- **A sick path is empty, so it looks the best.** Lanes went back to flapping paths on other ports. After a failure every candidate is now on probation.
  Counting answered probes did not do, as a train's fit inside one good spell: they must be spread over 24 report intervals.
  Probation at first also held up new lanes, and three random networks with one lossy path fell to 26–32% of the ideal.
- **Both bases dead.** Each host's answers took its own dead path, so neither search ever heard anything. A search's probes now carry the latest echoes.
- **An idle base kept backup links closed.** Only the base's failure opens costlier links, and with every flow on a lane nothing doubted it, unless the peer's probes got through.
  Behind a NAT they do not, and 10 labs of 21 stayed down. A round that nothing answers now doubts the base: 0 of 12.
- **Old news ended a search.** A ping needs no report, so the first report of it came with the answer to a later search, and passed for proof that the dead path worked.
  One lab in five then never reached its lighthouse. Only a report of unsettled data counts now.
- **The budget cut an MTU search short**, and the sizes that were never sent were taken as lost.
- **A report for every ping** would have doubled the packets of an idle fleet. One datagram each way now stands as each other's acknowledgement.

## Results

| Case | 70a696f | The model | Where |
|---|---|---|---|
| `dead`, the longest gap in UDP | 92–121 ms | 74 ms | Lab; simulation |
| `clients`, share of the link that is not data | 15–26% | 1.3–1.5% | Lab |
| The same | up to 68% | 4–10% | Simulation, whose queues drop small probes as readily as data |

`clients` misses its target of 1%. What remains in the lab is mostly reports, 50 a second for each tunnel. The next idea is to space them by bytes received as well as by time.

## The drill

900 hosts on 225 VMs of 2 cores, twice, on different VMs. The second run was for the commits between, and not a retry on the same code.

| Commit | Stalls over 3 s | Pairs that had not met after 20 s | Notes |
|---|---|---|---|
| 988f69e | 137 of 29,891 flows | 347 | 130 were at one Nebula server, whose VM lost 38% of its CPU and had none idle |
| 11573ae | 2 of 31,280 | 576 | One VM lost half its CPU |

70a696f passed this drill, on other VMs, so this is a miss. Dead paths cost less than they did: 0.32 s against 0.56 between Laneway hosts, and 0.52 against 0.70 with Nebula.

The second column is the greater worry, and [crowds](crowds.md) took it up. In both runs only pairs with a Laneway host were affected, and the counts would fit one overloaded Laneway server, though the records were not read to confirm that.
In storms on one machine, a hub that takes 1 to 2 s to answer is sent so many copies of message 1 from pool ports that its queue overflows 14,000 to 34,000 times. The budget does not stop that,
since each peer has its own and sends only a few. The next step is to read those records, and to hold back a handshake's copies until the lighthouse's own round trip says that the network is not the cause.
The drill with 2 cores for 10 hosts was not run.

## Size

`lanes`, `mesh`, `plane`, `place`, `path`, `schedule` and `compat` have 14,868 lines and 235 numeric constants, against 12,394 and 314. The aim was 9,500 and 150.
Several links, the upgrade, ECN, DSCP, rate caps and the verdict's summaries all went into these packages, and their share was not counted apart. `compat` still has its own evidence against a path in use, which is the next thing to merge.
