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
| control, sends, moves, lanes | Control datagrams a second, and the filers' GSO batches, changes of path and new lanes |

These are seeds 701 to 703 of a3211c77, on which nothing was tuned. Times are those of the last job, over the limit. The two [last corrections](#wrong-guesses) came afterwards.

| | Scenes | Drop % | Frames | Drop % | Calls, p99 ms | Control a second, in scenes |
|---|---|---|---|---|---|---|
| No tunnel | 1.15–1.19 | 6.0–6.2 | 1.16–1.30 | 5.4 | 298–544 | |
| Before trains | 1.16–1.27 | 7.6–8.6 | 1.21–1.29 | 6.4–6.5 | 301–395 | 20,700–26,400 |
| Trains alone | 1.20–1.25 | 2.5–3.6 | 1.31–1.55 | 2.6–2.8 | 20 | 5,200–9,000 |
| **With budgets** | 1.12–1.18 | 0.8–1.0 | 1.14–1.15 | 3.2–4.0 | 19–20 | 4,100–4,700 |
| The trunk of 2 ms | 1.12–1.19 | 1.1–1.3 | 1.12–1.15 | 4.3–5.2 | 19–20 | 3,900–4,000 |
| A path dies | 1.13–1.20 | 0.8–0.9 | 1.11–1.14 | 2.8–3.4 | 19–21 | 4,100–5,200 |
| Three filers | 1.13–1.17 | 1.2–1.7 | 1.13 | 2.4–4.7 | 20–22 | 6,800–7,000 |
| Rates up to 4 times apart | 1.16–1.18 | 0.9–1.1 | 1.17–1.25 | 3.5–3.9 | 20 | 4,300–4,900 |
| Paths up to 5 ms longer | 1.15–1.19 | 0.7–1.1 | 1.15–1.16 | 2.8–3.1 | 23–28 | 4,800–5,000 |
| One connection a host | 1.13–1.34 | 0.7–1.2 | 1.13–1.15 | 1.1–1.9 | 19–20 | 2,700–2,900 |
| Hosts stop for 10 ms | 1.23–1.26 | 0.7 | 1.13–1.17 | 3.5–4.2 | 24–33 | 3,900–4,400 |
| Hosts wait 30 ms for a core | 1.17–1.27 | 0.9–1.2 | 1.20–1.21 | 3.9–4.1 | 74–80 | 4,200–4,400 |
| 20 hosts | 1.18–1.34 | 1.2–1.7 | 1.24–1.41 | 0.7–1.9 | 19–20 | 2,700–3,700 |
| Queues of 2 ms | 1.37–1.42 | 4.8–5.7 | 1.39–1.41 | 7.5–8.3 | 4–261 | 6,200–11,000 |
| Half are Nebulas | 1.25–1.30 | 4.4–4.6 | 1.43–1.58 | 4.4–4.5 | 248–288 | 16,300–20,400 |

With budgets on a tidy trunk, 90% of the jobs are done by 1.00 to 1.08, and no job stalls. The drops in frames are mostly first flights, which leave before any grant.
The three filers' jobs differ by a factor of 1.1 to 1.3. Nebulas' scenes get about 3 times the others' rate. The caches have too few hosts for a budget, and take 2.5 without `lanes.stripe`.

### Where it is worse than before

[Bouts](bouts.md) have since replaced the floor and pushes that this section and the designs beside TCP describe.

**Beside long plain TCP transfers on the same trunk, a crowd gets less than its share, and less than it did before trains.** The same seeds:

| | Scenes | Frames | The rivals' Mbit/s, of 800 |
|---|---|---|---|
| 16 CUBIC rivals, no tunnel | 1.28–1.57 | 1.26–1.47 | 41–79 |
| Before trains | 1.27–1.33 | 1.44–1.53 | 40–72 |
| Trains alone | 1.58–1.67 | 1.77–1.92 | 151–198 |
| With budgets | 1.62–2.29 | 1.79–2.41 | 217–388 |
| 300 rivals, no tunnel | 3.6–4.4 | 2.9–5.5 | 293–340 |
| With budgets | 6.5–8.3 | 5.7–6.8 | 485–558 |

Beside 300, up to 287 jobs stall for 3 s, against 126 with no tunnel, and lanes move 17,000 to 20,000 times in the scenes to no purpose.
A stiffer pull on the weights while the mean queue is long (10 times its excess over 7.5 ms) made no clear difference beside 16: 1.71 to 2.31, and 1.37 to 2.56.
The next things to try are a push whenever some legs keep meeting a full queue, and no moves while the trunk is contested. `--rivals 16 --first-seed 701` shows it in a minute.

## Real daemons

On a quiet 32-vCPU VM, three fresh seeds each, in turn. [The night](night.md) has the full size.

| | Trains alone | With budgets |
|---|---|---|
| `busy/100/shaped`, Gbit/s | 1.70, 1.63, 1.83 | 1.87, 1.87, 1.88 |
| Its Gbit for each CPU-second | 0.94, 0.97, 1.00 | 1.24, 1.13, 1.19 |
| `busy/300/open`, Gbit/s | 2.95, 4.33, 4.85 | 4.64, 4.69, 4.39 |
| 900 hosts, scenes | 1.45, 1.52, 1.46 | 1.27, 1.39, 1.52 |
| Their drops, % | 2.6–3.4 | 0.5–1.0 |
| 900 hosts, frames | 1.68, 1.38, 1.50 | 1.37, 1.46, 1.41 |
| Their drops, % | 4.0–5.5 | 1.6–4.2 |

The `busy` trials lasted 4 s, with Go's cipher. The nights ran an early form of the budget, in a lab that starved its own traffic process. The render hosts' cores were 85 to 96% busy in both.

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

Against 16 CUBIC connections, plain TCP's crowd keeps about 92% of the trunk. The figures are ours, in scenes, until half of the jobs are done, on the seeds that the designs were tuned on. [Fresh ones](#where-it-is-worse-than-before) gave the last design 61 to 71%.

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
- **That weights find every path.** One that no lane begins on shows in no weight, and a crowd of 20 left one of four empty for 4 s. So a lane whose weight is below 1 moves at least once in 3 s.
- **That the emptiest path is the best.** A path that loses 30% is the emptiest once everyone has left it, and passes one proof in a hundred. No lane moves for speed for 10 s after any tunnel has found a faulty path. False faults stopped the moves too, so [that has been replaced](paths-of-a-trunk.md).
- **That any lane may explore.** One that was alone on its path landed on a taken one, and 30 transfers used 25 to 27 of 32 paths. With only the light ones, they use 28 or 29. Eight choices in place of four gave 29 or 30, for twice the probes. This was one of the last corrections.
- **That a host's share should be split by connection.** Its legs paid by a ratio of two noisy counts, and 32 connections got 0.49 to 0.72 of what one did. Split by waiting leg, which was the other correction, they get 0.73 to 0.82.
- An apparent bias of 2 ms was the simulation's: `Host.ControlTime` puts the host's clock ahead while probes leave.

## Not built

- **Which legs share a path.** Clustering legs by their samples would allow a rate for each path, an empty queue at 99% of use, and one failover for all the legs of a dead path. Each sample tells about one bit, and a balanced trunk hides the signal. Today each tunnel finds a dead path itself, in time.
- **Nebula's transfers in the turns.** They are outside the budget, so they count as rivals, and get 1.5 to 3.5 times the share of the others. `single.Pacer` has a queue that could take a rate from the trunk, but it holds sealed datagrams, and would need feedback.
- **Weights by class** fit in `Claim.pay` and in the grant's rate.
