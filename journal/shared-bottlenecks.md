# Finding which lanes share a queue

[Shared fabrics](shared-fabrics.md) extends this to other hosts' flows, and [pacing](pacing.md) takes up its miss on long paths. It replaces [the search](search.md) and the [glances](short-transfers.md). Figures are shares of the *ideal*, which is plain TCP with each flow given the best path,
unless stated. "Simulation" is `experiments/simbench`, and "lab" is `lanelab bench` on 8-core VMs with the kernel's default buffers.

## The problem

The old search took lanes whose one-way delays agreed, wave for wave, to be in one queue. That needs a quiet network, and a queue that stands.

| Case | 70a696f, simulation: median, worst | 70a696f, lab, of capacity |
|---|---|---|
| `jitter`: 0 to 3 ms | 62%, 62% | 50–85% |
| `wan40` | 62%, 54% | 25–40% |
| `wan80` | 51%, 40% | 13–32% |
| `random`, 100 networks | 85%, 15%; 43 were over 5% below no tunnel | |
| `wide`: 32 paths | 25% | 24% |

## The options

| Signal | Needs | Verdict |
|---|---|---|
| Delays that agree within a tolerance | Jitter below the tolerance | The old design |
| Correlation of delay statistics (RFC 8382) | Seconds of samples | Slow start is over by then, and CUBIC takes tens of seconds to mend a loss at 40 ms. Not built |
| Move, and compare rates | A dozen round trips a try, and the last free path of 8 is one try in 8 | Kept only for what makes no queue: policers |
| Traceroute for each port | ICMP from the fabric, and raw sockets | Not built |
| **The order of arrival** | That a queue is first in, first out | Kept |

A *train* is one small probe on each candidate path, back to back. If a probe overtakes one that left before it, the two took different queues, whatever
the jitter or the clocks. If two are both delayed, and come out no further apart than they went in, they probably took the same. Each pair of candidates keeps a score,
and overtaking counts four times as much as arriving together. Jitter, which blinded the old search, now helps: it makes probes on different paths overtake.

A train shows most just behind a burst of data, so trains are spaced by bytes sent and not by time. In slow start that gives a few in each round trip, however long that is.
Candidates that no lane uses are scored too. So when two lanes are found to share, the path to move to is already known to share with none, and one move does it.

One figure, a path's worth to one more flow under proportional fairness, then does what parting, trials, swaps and glances did. It places new flows, moves a lane for a gain of 30%, and adds lanes.

## Each mechanism alone

Simulation, with one mechanism off at a time, on seeds from 1001 that nothing was tuned to: 64 for `random`, which is a mean, and 16 for the others.

| Off | `random` | Its own case, off and on | Kept |
|---|---|---|---|
| Nothing | 96.8 | | |
| Scores from trains | 93.9 | `wan40` 73 and 102; `reroute` 1,040 and 250 ms | Yes |
| Trials by measured capacity | 94.0 | `policers` 63 and 99 | Yes |
| More lanes on demand | 82.0 | `wide` 25 and 100 | Yes |
| Moving the base to a quick path | 95.6 | `calls` p90 20.1 and 1.1 ms | Yes |
| Worth as a penalty in placement | 95.9 | `zipf` worst 69 and 75 | Yes |
| Other hosts' queues lower a path's worth | 96.6 | `zipf` 74.6 and 77.6, worst 66 and 75 | Yes |
| Distance marks a path, as a queue does | 96.6 | `udp` loses 0.9 and 0.1% | Yes |
| Lanes resume their last paths | 96.8 | `warm` worst 130 and 70 ms | Yes |
| More proof to move a lane that is as fast as any | 96.8 | `calls` 15.6 and 7.8 moves, with the five below off too | Yes |
| Trains rest when every path is taken | 96.6 | `wide` probes 0.35 and 0.26% | Yes |
| Shorter paths are worth more | 96.9 | `skew-tcp` 104 and 99 | No |
| A move's price rises with the round trip | 96.7 | `wan80` 100 and 91 | No |
| Each train is followed by its reverse | 96.6 | `wan40` 101 and 102 | No |
| Capacity is a fading peak | 96.4 | `policers` 99 and 99 | No |
| The base counts as a twentieth of a flow | 97.2 | `calls` no change | No |

The lab agreed: without those five, and without the extra proof, `policers` was 94–99% of capacity against 82–96%, and six other cases did not move.

The simulation could not see the gain of three others, which the lab did. These are opening lanes when four flows begin together, spacing trains by the deepest queue, and double weight for arriving together in a long queue.
With the first two off, and the rest and other hosts' queues too, `wan40` fell from 76–96% of capacity to 54–67%, `cold-plain` rose from 104 ms to 420, and `clients` spent 2.6% on control instead of 1.4%. They were not parted further.

## What went wrong

- **Trusting the simulation's trains.** There they leave in an instant, so "arrived late" was good evidence of separate paths, and scored −1. Recorded from real daemons, a train
  takes about 1 ms to leave, data cuts into it, and 25 to 40% of the pairs on one path arrive late. Under 5% are inverted. Replaying those traces:

  | Rule | Shared pairs found, main job |
  |---|---|
  | Late scores −1 | 20% |
  | Late scores nothing | 77% |
  | And together in a long queue scores 2 | 84% |

- **A tolerance that grows with the queue**, a 32nd or a 16th of it. It joined paths that were apart, and `calls` went back to 20 ms.
- **A slow path takes time to send the probes themselves**, which parted those at the ends of a train. The tolerance now allows for the probes between.
- **Dense trains met the same packets** in a deep queue, and counted one coincidence many times.
- **A receiver's noise wore down true scores** on WAN paths, which are empty half the time. A pair that has been seen to share now keeps its score while it stays in order.
- **Slow flows never turned heavy.** On long or full paths they stayed on the base, below the threshold because they were all on the base. The threshold is now 16 times lower there. One network went from 15% to 71%.
- **Swapping paths between lanes** was carried over, and gained nothing once lanes parted early.
- **The first train stalled for 20 to 27 ms.** It was not the search: opening sockets grew the process's descriptor table, which waits for RCU.

## The miss on long paths

In the simulation `wan40` is at the ideal. In the lab it is at 80 to 90%, and `wan80` lower still. Three attempts did not close that.

| Attempt | Simulation | Lab |
|---|---|---|
| Make a queue on purpose, with a burst ahead of a train (commit 54d4c80, taken out in 95175ce) | `wan80` 92 → 100 | 81.7 → 84.6 and 86.0 at 200 Mbit/s, inside the noise; 93 → 90 and 89 at 60 Mbit/s |
| Trains 2.5 times as dense, or fewer candidates, or a larger budget | No gain | No gain |
| Place flows that begin together on lanes at once | No gain | No gain |

Collisions are the smaller part. On a network with so many paths that lanes hardly collide, the lab still gave 87% of the ideal at 200 Mbit/s, and 95.5% at 60 Mbit/s.
So the loss rises with the rate, on VMs where both hosts, the router and the clients share 8 cores. Our reading, which is not proved, is that a late worker sends two
round-trip bursts as one, which overflows a 12 ms queue or ends HyStart early, and CUBIC needs longer than the run to grow that window back. The next idea is to pace each lane at
twice its last round trip's rate during slow start, with `internal/shape`.

`lossy`, one path that loses 0.5% and reorders 1%, is about 8% behind Nebula, where it was 11 to 36%. Promise 2 makes the receiver hold a flow at each gap, or drop what is late, and Nebula does neither.
Later runs had it 14% behind.

## What got worse

On 32 vCPUs, beside 70a696f in the same runs.

| Case | 70a696f | Now | Reason |
|---|---|---|---|
| `main-policer`, % of capacity, 3 seeds of 5 s | 74–91 | 55–64 | See below |
| `rpc-full`, p99 in ms | 2.8, 3.6 | 4.9, 5.0 | [Giving way](giving-way.md) is now off by default |
| `rpc-bulk` | 1.6, 2.1 | 3.8, 3.9 | Not found. [Fewer workers](workers.md) also raised the median |

At 100 Mbit/s policers are filled to 86–99%, against 78–91% before. At 2.5 Gbit/s a trace shows one trial every 200 ms, and a total that stops rising at 12 Gbit/s with every lane between 0.8 and 1.7.
So a trial onto a free path seems to gain too little to be told from the noise. Three attempts did not mend it:

| Attempt | % of capacity | Cost |
|---|---|---|
| Capacity as a fading peak | 51–68 | |
| Trials every 70 ms | 54–61 | The move budget runs out |
| Call another worker after 0.25 ms, not 1.5 | 64–68 | A sixth less for each CPU-second on the main job. Not kept |

The last points at the bursts that a few busy workers send. The next idea is to pace a lane that is losing without a queue.

In the same runs `both-ways` rose from 83–87% to 93–96%, `pauses` from 87–92% to 94–95%, `skew` from 87–90% to 94–96%, and `zipf` from 90–94% to 95–98%. `main` was 101% for both, and for the baseline.
