# One budget for each trunk

**Problem.** In [the night](night.md) a filer has 300 busy peers behind one trunk of 8 hashed paths. All that Laneway knew was for one pair. So each leg found its rate, and each tunnel surveyed the paths, by itself, from a few samples a second.
The trunk's queues were always full, it dropped 7 to 9%, and a filer sent 21,000 control datagrams a second. [Trains](trains.md) keep streams on in a crowd, with a rate for each leg. That leaves 3% of drops, and uploads that end at 1.3 to 1.4 times the limit.

**Decision.** Peers that are near each other form a trunk (`internal/trunk`), and each direction of it has one budget. A host sends in turns, equal by host, and paces its senders by a grant in each Ack. A weight for each leg fills the paths, and lanes of low weight move. A floor and pushes keep a share beside TCP.
The rate for each leg stays, for crowds that share no trunk and for older hubs.

## The simulated night

`experiments/simnight` runs the real `plane` and `lanes` on the lab's plan, with CUBIC on lasting connections, and with calls as small TCP messages. Hosts have all the CPU they want, unless `--wait` or `--freeze` takes it away. A request for a file is never lost, and TCP has no receive window.
By default it is one trunk of 8 x 100 Mbit/s at 20 ms, with queues of 20 ms and 298 hosts.

| Column | Meaning |
|---|---|
| half, 90%, last | When so many jobs were done, over the limit |
| used, queue, rivals, uneven | Until half of the busiest trunk's jobs were done: its use, its mean queue, the plain transfers' goodput, and the most that one filer's or the Nebulas' jobs had had over the least |
| drop, resent | What that trunk dropped, and what TCP sent again |
| calls | Their time beyond the round trip |
| stalls | Jobs in which a connection waited 3 s for a byte |
| control, sends, moves | Control datagrams a second, and the filers' GSO batches and changes of path |

FINAL

## Each part alone

Three seeds, on the design before its last corrections (trains of 11 datagrams, and the second and third items of [wrong guesses](#wrong-guesses) still there).

| | Scenes | Drop % | Frames | Drop % | Control a second, in scenes |
|---|---|---|---|---|---|
| All of it | 1.13–1.17 | 0.6–0.8 | 1.13–1.16 | 3.3–3.5 | 4,200–4,800 |
| None: a rate for each leg | 1.20–1.23 | 2.8–3.3 | 1.34–1.42 | 2.9–3.2 | 10,100–10,700 |
| No grants | the same | | 1.28–1.38 | 3.0 | |
| No weights or shifts, and so no moves | 1.29–1.37 | 1.2–1.4 | 1.17–1.35 | 4.3–5.2 | 4,800–5,000 |
| No shifts | 1.17–1.22 | 0.8–1.0 | 1.17–1.21 | 2.9–3.8 | 4,300–4,900 |
| No moves | 1.11–1.15 | 0.6–1.0 | 1.14–1.28 | 2.3–3.6 | 4,100–5,100 |
| Each tunnel's survey, in place of those moves | 1.13–1.16 | 0.6–0.8 | 1.19–1.29 | 2.8–3.3 | 7,400–8,000 |

- **Moves** matter on unequal paths. With rates up to 4 times apart, frames took 1.46 to 1.92 without them, and 1.18 to 1.25 with them.
- **The floor.** Beside 16 CUBIC connections, scenes took 1.8, 3.3 and over 8 without it.
- **Longer trains** save CPU and cost use. 16 datagrams in place of 11 took 2 to 3 points off the trunk's use. Under grants they doubled the drops, so there they start short.
- **The crowd's end** at 8, 14 or 30 equal peers made no clear difference.

## Uploads: three designs

| Frames, one seed or two | Last | Why |
|---|---|---|
| Each sender runs the budget's law by itself (`experiments/trunks/senders-own-budgets.patch`) | 1.33–1.74 | Whoever lost its first flight stayed at a quarter of its share for seconds. It also took its own train for a queue |
| A grant for each train, as in EQDS and Homa | Not built | One more datagram for each train at the hub, whose CPU is scarce, and a timer for each lost grant |
| **A rate in each Ack** | 1.18–1.21 | No more datagrams, and a lost one costs nothing |

The first cannot be tuned out. All that senders share is the queue, and 10 ms of it must cover a thousandfold range of rates. So a host at a tenth of its share aims for only 3 ms more, and gains a third in a second.

The hub needs each train's delay, but keeps nothing for it. The sender already knows the empty path's delay from the Acks, on the hub's clock. So it writes when the train *should* arrive, in 16 bits of the last chunk's offset, and the hub subtracts.
Nothing is negotiated: e3a2b90a ignores what follows an Ack's ranges, and only a host that has sent a grant is sent a time.

## Beside TCP: four designs

Against 16 CUBIC connections, plain TCP's crowd keeps about 92% of the trunk. The figures are ours, in scenes, until half of the jobs are done.

| Design | Our share | Alone |
|---|---|---|
| A mode that goes by loss, entered when the queue outlasts a cut, and left together on the wall clock | 50–68% | Never entered wrongly. It was seldom entered at all: a few rivals grow no faster than the budget yields |
| The same, entered at any lasting loss, with a gentle and a full level | 59–70% | Entered wrongly in one run of two: 3.7% dropped. With queues of 2 ms, 24% |
| The same with one level, entered when 15% of the best rate is lost | 64–86% | Entered wrongly in half of the runs, after the budget's own overshoots: 5 to 6% dropped |
| **A floor, and pushes** | 72–77% | A wrong floor costs nothing, as it is under the trunk's rate |

Every mode had to decide whose the queue is, and each threshold that caught rivals caught the budget's own errors too. The floor decides nothing. It also needs no clock in common.

Rivals that sit on half of the paths are the hard case. The weights then move our load to the others, the mean queue is at its target, and nothing looks wrong. Only the first push finds the share there, so it must outlast the losses of the cold start.

## Telling a full queue from chance

A train arrives at a bottleneck all at once, so a full queue or a policer cuts off its end. Chance takes single datagrams, or with `netem` whole GSO batches. So only the missing end of a train, less one datagram, counts as congestion, and other loss only beyond 6%.
That needs no learning, and 2% of random loss did not lower the rate.

## Wrong guesses

- **That a wrong split of a trunk is harmless.** 19 hosts whose first round trip had met a pause made a trunk too small for a crowd. Their windows then competed with the budget of the other 279. Peers now move to the trunk that their transfers' round trips show.
- **That a weight may integrate its error for ever.** On one path that never empties, an error of 1 ms in a leg's least delay is worth any share: weights reached their bound of 20. Each is now pulled toward 1, and the queue is drained every 6 s if it is never seen empty.
- **That a train's own length can be measured by the least delay for each length.** Where the queue stands, that took 7 ms for 1.7. It is now bounded.
- **That senders' weights have a mean of 1.** Moves reset the low ones, so a crowd sent 1.3 times its grants, and the floor kept the queue full. The hub now measures what its grants yield.
- **That the round trip ends when an Ack is read.** A sender that waits 100 ms for a core then showed a queue of 50 ms, and frames used 58% of the trunk. It ends at the kernel's stamp.
- **That a new stream's first 24 KiB may pass the turns.** A crowd's are 28 MB, and the budget then paid that debt for a second.
- An apparent bias of 2 ms was the simulation's: `Host.ControlTime` puts the host's clock ahead while probes leave.

## Not built

- **Which legs share a path.** Clustering legs by their samples would allow a rate for each path, an empty queue at 99% of use, and one failover for all the legs of a dead path. Each sample tells about one bit, and a balanced trunk hides the signal. Today each tunnel finds a dead path itself, in time.
- **Nebula's transfers in the turns.** They are outside the budget, so they count as rivals, and get about twice the share of the others. `single.Pacer` has a queue that could take a rate from the trunk, but it holds sealed datagrams, and would need feedback.
- **Weights by class** fit in `Claim.pay` and in the grant's rate.
