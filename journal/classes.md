# Classes

**Problem.** Under the night's bulk a rush file gets one host's share of the trunk, 3 Mbit/s of 800, and an artist's packets wait in full queues. The only tool was a fixed cap on each host, which wastes the trunk.

**Decision.** A flow has one of four classes, and each scheduler that there already is reads its weight. No packet waits anywhere new.

| Scheduler | What the weight does |
|---|---|
| A trunk's turns and grants (`trunk/weights.go`) | Multiplies a host's share |
| A host's legs (`train.Host`, `Claim.pay`) | Divides that share |
| A leg's streams (`repair/classes.go`) | Scales the quantum. What a stream overdraws by a whole datagram it pays by passing turns |
| A window, outside a crowd (`window/standing.go`) | The lower class gives way |
| A rate cap (`shape`) | Divides the cost of a turn |

The firewall's tree says only whether some rule matches. So each run of rules with one class is a tree, and the first tree that matches wins. A flow is judged at its review, and again only if the rules or its peer's certificate have changed.

## In a crowd

Figures are of `experiments/simnight --rush --class bulk`: 298 bulk hosts on 8 x 100 Mbit/s at 20 ms. The rush is one CUBIC connection, timed from its SYN for 3 to 6 s. With no classes it gets 2 to 3 Mbit/s, and the trunk is 95% used.

By its weight the rush is due 46% of the trunk, and its path has 12%. That gap is the whole difficulty.

| Design, two or three seeds | Rush, scenes; frames | Trunk used, % |
|---|---|---|
| The full weight | 42–66; 72–73 | 82–85; 55–56 |
| A host is offered twice what it uses, and an urgent lane does not move | 17–44; 33–44 | 95; 94 |
| Four times | 49–62; 57–65 | 95; 93–95 |
| **Eight times** | 60–68; 65–69 | 92–94; 91–93 |

- The first row had two faults. The rush's lane was the most crowded, so it moved several times a second, and each move forgot its weight and flooded another path. And a stream's first chunk was granted as `normal` before it had been judged.
- The excess is what clears the path. A leg's weight settles where its queue is 4 ms above the mean for each factor of e, and other lanes leave a path that is slower than the mean.
- **A wrong guess:** that use can be measured against the lowest class's rate. When a host fell from urgent to bulk, all the others then seemed to use little, and were offered eight shares each: 59 to 84% of the trunk was used. Shares are now filled like water, against the sum of all rates.
- A stream that loses its share may have 17 s of packets queued. One drop there, to slow TCP, stopped the receiving program for all that time. Such a queue now drops nothing. A drop from just before the fall still does that, as its retransmission may not pass the queue.
- A faster weight for the legs that an urgent one outranks, by 3 or 6 times, gave the rush nothing in scenes and less in frames, and raised the queues by 3 ms.

### An urgent transfer takes every lane

Real daemons gave the rush 47 to 64% of what it got alone. **The wrong guess** in all the rows above was that it must keep to one path. To clear that takes seconds, and half of it is lost meanwhile. Striping existed, but its policy starts only when a window finds its path full, which a leg under a budget never does.

So an urgent transfer with a share of 1 MB/s or more now opens all its lanes, and takes them all. These are two seeds of `--length 6s`. Alone it gets about 92 Mbit/s.

| Design | Rush, scenes; frames | Trunk used, % |
|---|---|---|
| One path, offered 8 times its use | 53–59; 27–45 | 92–93; 98 |
| That, with `lanes.stripe` on every host | 41–51; 34–38 | 94; 97–99 |
| All lanes, once its own has a weight under 0.5 | 169–187; 60–66 | 89–92; 97–98 |
| All lanes at once, offered 1.4 times its use | 67–79; 37–89 | 94; 97–98 |
| Twice | 114–144; 102–112 | 94–95; 95–99 |
| **Three times,** with the two fixes below | 160–167; 94–150 | 92–94; 95–98 |

- Each leg of a striped stream with no backlog took the whole host's grant, and its chunks never said that the host was busy. It got 40 times another's share where 16 was due. Both were so with `lanes.stripe` too.
- A larger first offer, of an eighth or a quarter of the trunk, changed nothing on 12 seeds. In its first second the rush is held by TCP, which leaves slow start in the crowd's queue.
- Hosts that were striped once stayed so at first. A crowd's first grants are high, so a crowd that was all urgent was then all striped.

## The artist

Its packets take no turn, so they wait only in their path's queue. That is 7 ms on average, but trains meet by chance, and the slowest 1% find it full. Nothing says which legs share the artist's path, so the whole trunk must be *gentle*, for as long as interactive packets are sent.

These are `simnight --artist --class bulk`, on two seeds. The wait is the 99th percentile over the least.

| The budget's target; train; floor | Scenes: wait, ms; lost, % | Frames | Trunk used, % |
|---|---|---|---|
| As usual: 6 ms; 16 datagrams; 93% | 18–19; 0–0.06 | 20; 0.22 | 95–98 |
| 2 ms; 6; 80%, and no bout without cause | 8–17; 0–0.03 | 20; 0.28–0.36 | 91–93 |
| 1.2 ms; 4; 70%, and half the first rate | 6–8; 0 | 17–20; 0.08–0.12 | 84–90 |
| **1.5 ms; 5; 75%,** with the rush beside it, three seeds | 7–12; 0 | 18–20; 0.14–0.20 | 86–90 |

- **Frames miss, in their first 0.3 s.** 298 hosts begin within 20 ms, and their first flights leave before any grant: half is dropped. From then on the queues are as short as in scenes.
- **The rush first spoilt it.** Its own path's queue counted in the trunk's mean, which then could not come down to 1.5 ms, and the trunk was 60 to 90% used. A host that is offered much more than it uses now tells the budget only what has arrived, and on a gentle trunk it is offered 3 times its use. With 2 times the rush got 49 to 70 Mbit/s, with 3 times 61 to 75, and with 4.5 times the trunk lost 3 more points.
- **A hub that stalls pays more.** With every host stopped for a sixth of the time, a gentle trunk is 61 to 66% used and a usual one 86 to 89%, as only a queue feeds the paths meanwhile. Hosts that read late keep their long trains, and add that lateness to the target.
- Beyond its fifth, an interactive flow that cannot be a stream is dropped, while a crowd waits. Outside a crowd nothing knows the trunk's rate, so only a cap bounds it.

## Real daemons

`lanelab night --sites 2 --rtt 20ms --hosts 304 --guests CLASS` on a VM of 32 vCPUs that ran nothing else, once each. The artist's wait is the rise of its 99th percentile. The rush is timed for 3 to 4 s from its SYN, and gets 89 to 92 Mbit/s alone. Each cell has scenes and then frames.

| Jobs' class, and build | Stolen, % | Artist: lost, % | Wait, ms | Its twin's wait | Rush, Mbit/s | Trunk used, % |
|---|---|---|---|---|---|---|
| None, 1c68add8 | 17–49 | 0.17; 24 | 23; 1,876 | | 1; 1 | 96; 97 |
| `bulk`, 1c68add8 | 0–1 | 0.06; 0.12 | 21; 34 | | 43; 59 | 95; 81 |
| The same, another seed | 45–62 | 0.14; 2.95 | 147; 232 | | 18; 19 | 72; 67 |
| `bulk`, with the rush on all lanes | 0 | 0.08; 0.29 | 21; 23 | 20; 20 | 109; 231 | 86; 78 |
| The same, another seed | 0–1 | 0; 0.74 | 21; 22 | 19; 20 | 138; 279 | 87; 83 |
| `normal`, where the rush is due 40 Mbit/s | 0 | 0.08; 0.19 | 20; 22 | 19; 20 | 47; 49 | 96; 87 |

The 24% with no classes is probably the rule that made a stream of any UDP flow on a lossy lane, which gave it one host's share.

- **The rush now gets more than it does alone.** The trunk is only 80 to 91% as full as with no classes, where 95% was the aim. These runs all have the artist too, whose gentleness costs 6 to 10 points in the simulation. Real daemons have not run the rush without it.
- **The artist misses its 10 ms, and the cause is ours.** Its twin takes no tunnel, and waits as long: 20 ms, which is a full queue. The daemons and the lab's cores add only 0.4 to 3.4 ms. So a path is full for over 1% of the time. In the simulation that is a crowd's first flights, the budget's overshoots after them, and the paths that the rush presses on.
- **Not built: a copy of each interactive packet by a second path.** `recent` has the form for it. It would cure a single full path, but not the opening, when all are.

### Beside other people's TCP

A gentle budget skipped its first bout, and nothing had measured that. Beside 8 CUBIC transfers it fell to the least rate, 13 Mbit/s of 400, and stayed: that rate is above its floor, so no bout began. These are `simnight --hosts 450 --mbit 50 --length 8s --rivals 8`, in times the limit, on one or two seeds.

| | Scenes | Frames |
|---|---|---|
| No artist | 1.43 | 1.27 |
| An artist | **8.39, with 65 jobs undone** | 2.91 |
| Gentleness ends for 2 s, once the queue has been long for 0.5 s | 1.82–2.06 | 1.84–2.54 |
| For 10 s, with a new start, after 10 lags | 1.87–1.92 | 2.14–2.23 |
| **That, and also once it has been held at its floor** | 1.50–1.59 | 1.93–3.08 |

- A fixed 0.4 s took the opening of late hosts' uploads for a rival. To stay ungentle after any bout that was won cost an artist its short queues on 1 seed of 8, with no rival.
- **Uploads still yield too much,** which was not traced. Beside only 3 rivals the budget stays gentle, and leaves them their paths: 1.8 to 2.1.

## Outside a crowd

There each leg has a window, and one cannot take from another. One transfer joins three of the next lower class on one path, and by weight is due 84%. These are simulated, with three seeds each, between one pair and into one hub.

| Design | 2 ms | 20 ms | 80 ms | Path used by four `bulk`, % (95 for `normal`) |
|---|---|---|---|---|
| Scale the window's additive term and its floor | 26–55 | 26–54 | 23–27 | 94–96 |
| **Cut in proportion to any standing queue** | 76–89 | 81–91 | 27–92 | 87–95 |
| The same, from the second such round | 83–88 | 26–90 | 39–75 | 88–95 |
| Cut more with each such round | 84–89 | 74–91 | 22–57 | 92–95, but shared from 7 to 86% |

At 20 ms a window's target is 0.5 ms of queue, so there is no room for a lower target beneath it. At 80 ms CUBIC's own growth is the limit for the 8 s of a run.

### Two seeds that failed

Both came of a lane that moved while its path had a queue, and took that queue for distance. The tests now pass on 24 seeds, where the least share is 66%. Their threshold is back at 55%.

| Seed | Cause | Fix |
|---|---|---|
| An urgent transfer between one pair got 27% | A lane that gave way looked like one with a small TCP window, and was exchanged with another, again and again. Each new leg stopped giving way | Such a lane is not exchanged |
| An interactive one got 33% of a crowd's trunk | With 300 samples a second, its leg was sure of its least delay within 0.2 s, all inside one queue | Samples count by the time between them |

A leg that moves for another reason still stops giving way, until the next drain.
