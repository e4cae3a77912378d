# A budget beside TCP: bouts

**Problem.** Beside 16 plain CUBIC transfers, the scenes of 900 real hosts took [2.24 to 2.99 times their limit](checks/first-trunks-timed.md), where e3a2b90a took 1.35 to 1.48. [The budget](trunks.md) had a floor and pushes, which should have kept its share.

**Decision.** The floor no longer fades. A budget competes in *bouts*, in which it bids a longer queue and more loss only as that gains it rate. Bouts end at round times of day, so that budgets which share a trunk stop together.

Times are the last job's, over the limit. *Half size* is `experiments/simnight --hosts 450 --mbit 50 --length 8s`, where 8 rivals stand for 16.

## Why it yielded

Traces of the budget showed five causes. The last two appeared only on real daemons.

| Cause | How it showed |
|---|---|
| The floor faded by about 5% a second, which is how fast the rivals grew. So it seldom held the rate up | Pushes came every 6 s, and not every 1.5 |
| Weights and moves took our legs off the rivals' paths | The mean queue was 7 ms and nothing looked wrong, with half of the trunk lost |
| A full queue cuts the ends off our trains, and takes little of TCP's | We lost 7 to 10% while the rivals kept 10 Mbit/s each |
| The lag counted the time that hosts left trains unread. Every gain is for each lag | Lags of 300 to 550 ms on trunks of 2 and 20 ms. The rate took 4 s to pass 200 Mbit/s |
| A train's length followed our rate, and not the trunk's | Trains of 3 datagrams, and 2.1 to 2.4 datagrams a segment, on cores that were already full |

## Designs

Half size, two or three seeds. Each cell has scenes, then frames. The seeds were tuned on, and differences under 0.1 are weak.

| Design | Beside 8 rivals | Alone, % dropped | Why it lost |
|---|---|---|---|
| No tunnel | 1.35–1.36; 1.39–1.46 | 6.4; 6.5 | |
| Before | 1.86–1.96; 1.43–1.47 | 1.8; 3.0 | |
| No fade | 1.58–1.61; 1.35–1.58 | 1.6; 3.1 | It held a poor first push for good |
| That, with weights by loss and short trains while contested | 1.53–1.55; 1.30–1.39 | the same | The same |
| Only the floor begins a bout, which goes by loss until a truce | 1.84–1.90; 1.93–2.01 | **1.1; 1.9** | Rivals settle at half of the trunk with the queue at its target, and the floor never binds |
| A climb after the start, which becomes a bout if it gains 17% (33% in `experiments/trunks/climbs.patch`) | 1.39–1.51; 1.50 | 3.4; 3.7 | Alone, paths that are still unevenly filled gain as much |
| A bid that grows with the gain | 1.58–2.24; 1.44–2.06 | 1.4; 2.5 | Too slow to reach its bid before the truce |
| That, growing faster while it pays nothing | 1.42–1.57; 1.47–1.65 | 4.8; 4.9 | False wins, as for the climb |
| **That, with a larger free gain for the first bout** | 1.51–1.57; 1.27 | 1.8; 4.0 | |

What later changes gained, each by itself:

- **Half the fair loss** (Mathis's constant 0.7 for 1.2). At full size, drops beside 16 rivals fell from 10–11% to 6–8%, in the same time. Other changes came between those two runs.
- **Weights by all loss in a bout**, not by cut-off ends: beside 4 rivals on 200 Mbit/s, theirs fell from 53 to 45 Mbit/s in the mean of four seeds. **Going on while it gains**, with a smaller free gain and a longer memory of a win, took that to 32.
- **Bouts on shallow queues, and trains of 2 datagrams.** With queues of 2 ms, frames went from 2.05 to 1.46, and then to 1.33–1.54. Drops went from 8% to 18, and then to 12. Plain TCP drops 10.
- **Repeating a start that the crowd's own first flights ended.** At 150 ms, frames went from 3.1 to 2.6–2.8.
- **A short first flight for uploads** (`experiments/trunks/short-first-flights.patch`) cut frames' drops from 4.1 to 2.8%. It was not adopted, as it should cost each file of 4 to 24 kB a round trip. That was not timed.

## Result in the simulation

Full size, seeds 801 to 803, on which nothing was tuned. The earlier figures are of seeds 701 to 703.

| | Scenes | Drop % | Frames | Drop % |
|---|---|---|---|---|
| Alone, before | 1.12–1.18 | 0.9 | 1.14–1.15 | 3.6 |
| Alone | 1.14–1.16 | 0.5 | 1.10–1.12 | 3.0 |
| 16 rivals, before | 1.62–2.29 | | 1.79–2.41 | |
| 16 rivals | 1.34–1.44 | 6.1 | 1.28–1.34 | 7.5 |
| Three filers, before | 1.13–1.17 | 1.2–1.7 | 1.13 | 2.4–4.7 |
| Three filers | 1.09–1.17 | **5.1** | 1.09–1.15 | 2.6 |

Our rate until half of the jobs were done, in % of what the same connections get with no tunnel. Half size, seeds 801 and 802. The rivals always got more than with no tunnel.

| Rivals | Queue | Scenes | Frames |
|---|---|---|---|
| 1 CUBIC | 20 ms | 92 | 97 |
| 8 | 20 ms | 85 | 96 |
| 32 | 20 ms | 84 | 89 |
| 8 | 4 ms | 94 | 96 |
| 8 | 200 ms | **57** | 85 |
| 8 BBR | 20 ms | **53** | **69** |
| 8 BBR | 200 ms | 82 | 81 |

Other nights, at half size. The earlier figures are of seeds 11 and 12.

| | Scenes | Before | Frames | Before |
|---|---|---|---|---|
| Queues of 2 ms | 1.59–1.60 | 1.84–1.93 | 1.34–1.39 | 2.05 |
| Rates up to 4 times apart | 1.18–1.20 | 1.20–1.23 | 1.24 | 1.21–1.23 |
| One connection a host | 1.20–1.26 | 1.35–1.40 | 1.16–1.17 | 1.13–1.17 |
| 18 render hosts | 1.25 | 1.28–1.29 | 1.29–1.36 | 1.35–1.78 |
| Half are Nebulas | 1.19–1.33 | 1.22–1.37 | 1.17–1.22 | 1.51–1.63 |
| 150 ms and 2% loss | 1.81–1.87 | 1.98–2.19 | 2.00–2.82 | 3.08–3.13 |

Alone with queues of 200 ms, the mean queue is now 10 ms in scenes and 31 in frames. It was 48 and 93, as pushes filled them.

## Real daemons

900 hosts on a quiet 32-vCPU VM, three fresh seeds each. **These were not in turn with e3a2b90a**, whose figures are from [an earlier sitting](checks/first-trunks-timed.md), and both builds wrote a trace.

| | A bid that grows with the gain | c4aad198, with the two real causes mended | e3a2b90a |
|---|---|---|---|
| Scenes beside 16 CUBIC | 2.25, 1.88, 1.91 | **1.51, 1.46, 1.40** | 1.45, 1.35, 1.48 |
| The rivals' Mbit/s, on two trunks | 608–642 | 262–332 | 209–232 |
| Scenes alone | 1.61, 1.24, 1.29 | 1.34, 1.27, 1.17 | 1.23–1.32 |
| Their drops, % | 0.5–1.0 | 0.9, **5.6, 3.0** | 7.1–12.1 |
| Frames alone | 1.51, 1.28, 1.31 | 1.59, 1.28, 1.31 | 1.88–2.25 |
| Their drops, % | 1.3–1.6 | **6.6, 5.5, 8.3** | 2.5–3.2 |

c4aad198 also gave uploads a first window of 64 KiB, which by itself raised frames' drops from 1–2% to 5–8% in other runs. 1307d076 takes it from a crowd's peers. The traces gave three more causes. Each was mended afterwards, in 631a88eb and the commits just before it, which these runs did not have.

- **Acknowledgements come in a heap after a pause.** A trunk of 760 Mbit/s seemed to carry 1,500. Floors were then too high, and bouts followed. What arrives now counts as no more than what has left.
- **Real uploads begin over two seconds.** The first dozen senders could not use their grants, so the hub raised those fourfold, just as the rest came. It now raises them by 1.4 at most. `simnight --stagger 2s --wait 50ms` plays that, and its drops fell from 3.6 to 2.0% in frames, and from 3.4 to 2.0 in scenes. On fresh seeds and the final build they were 3.0 and 5.2.
- **A pause passed for a rival.** The floor no longer begins a bout while over a quarter of the trains meet no queue, unless the mean is long.

## Wrong guesses

- **That some sample tells whose a queue is.** Beside BBR or in a deep queue, a path is never empty, so a leg takes the queue for its least delay: 130 ms read as 7. The share of trains that meet no queue is fooled alike.
- **That short trains are free in a bout.** They hurt the rivals more in the simulation, and ruined real hosts that were short of cores. Hosts that read late now keep whole trains.
- **That a bout's peak is the rate to keep.** With three filers each kept a peak from before the others had answered, and their shares differed by 3.2.
- **That a bout's loss harms only the bout.** A lane that left a full queue for its loss counted as a faulty path, which stops all moves for 10 s. Paths then fell empty.

## Truces that two filers missed

A bout that still gained went on past its truce, and a filer gains whenever the other lands. So two took turns for a whole phase. Now a bout that has lasted 12 lags ends on an even second.
Scenes of 58 hosts on 8 x 25 Mbit/s, on seeds that were tuned on: eight for two filers, and four beside 8 CUBIC rivals.

| It ends there after | Two filers, % dropped | One beside rivals, times the limit | With queues of 200 ms |
|---|---|---|---|
| Never | 7.5 | 1.50–1.59 | 1.90–2.07 |
| 0.5 s | 4.8 | 1.46–1.65 | 2.08–4.68 |
| **12 lags** | 6.1 | 1.46–1.61 | 1.89–2.12 |
| 20 lags | 6.8 | 1.46–1.61 | 1.90–2.19 |

## What is left

- **BBR on short queues, and CUBIC on deep ones,** miss 80%. BBR holds its rate at 20% loss, and a crowd with no tunnel seems to break it only by its first flights. In a deep queue a bout grows too slowly for its lag.
- **Frames drop 3% in the simulation,** over half of it in the first 0.2 s, before any grant. On four real cores that other work kept busy, they dropped 5 to 12%.
- **Several filers drop more than before,** as one's first bout draws the others into theirs. Clocks that are apart were not tried.
- **A trunk with interactive packets has no first bout,** and [yielded everything](classes.md#beside-other-peoples-tcp). It now has one once it has yielded in vain.
- Where the whole trunk loses over 10%, lanes fail over thousands of times in a phase, to no purpose.
