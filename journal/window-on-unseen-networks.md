# The window's controller on networks that it was not tuned on

## The problem

[The controller](window-controller.md) met its targets on the cases that it was tuned on. On sixteen others, with real daemons, it was clearly worse than da8302b in seven, mostly with BBR inside.
`lanelab bench net/TERMS` was added to try such networks. The model of one link had none of these faults until it was given runs of loss and rivals on long paths.

## Results

Three runs in turn on 32 quiet EPYC vCPUs, in % of capacity. The `net/` cases have 3 transfers on 3 × 100 Mbit/s with 20 ms queues, on two cores.
*Before* is from another sitting, whose third run had a noisy host. *After* is 95414ee, which lacks the three changes marked † below.

| Case | da8302b | Before | After |
|---|---|---|---|
| 20 ms, 1% lost in runs of 10, BBR | 98, 98, 98 | 42, 64, 53 | 98, 97, 98 |
| The same, CUBIC | 21, 23, 20 | 40, 33, 48 | 99, 96, 100 |
| 200 ms, CUBIC | 60, 57, 63 | 62, 47, 43 | 98, 68, 93 |
| 30 ms with 10 ms of jitter, BBR | 97, 97, 97 | 92, 82, 67 | 99, 98, 98 |
| The same, CUBIC | 99, 91, 97 | 80, 92, 67 | 94, 102, 102 |
| 80 ms, 2% loss, BBR | 80, 90, 90 | 92, 92, 37 | 94, 93, 95 |
| 150 ms, 0.5% loss, BBR | 80, 67, 76 | 72, 73, 53 | 77, 78, 79 |
| Policers at 40 ms, BBR | 97, 95, 97 | 75, 94, 76 | 95, 93, 94 |
| 2 ms queues at 40 ms, BBR | 94, 95, 96 | 75, 71, 42 | **79, 65, 87** |
| Both ways at 20 ms, 0.1% loss, BBR | 96, 96, 96 | 91, 91, 90 | **92, 90, 91** |
| `main-wan` | 39, 50, 45 | 89, 85, 83 | 93, 84, 83 |
| `main-policer` | 66, 71, 61 | 80, 87, 80 | 76, 78, 79 |
| The same, Gbit for each CPU-second | 3.1, 3.2, 3.0 | | 3.1, 2.8, 3.1 |
| `main-loss`, 4 s | 22, 21, 21 | | 84, 85, 87 |
| `shallow`; `files80` | | | 92, 83, 89; 69, 65, 59 |

An earlier 59 for `main-wan` was of its first 5 s, which are mostly slow start. The case leaves out the first 3 of 12.

## Each change by itself

*Model* is `experiments/windows`, *sim* is `simbench`, and *lab* is real daemons on 3 cores of a busy machine, one run for each figure.

| Cause | Change | Before | After |
|---|---|---|---|
| One run of losses was taken for an overflow | Count runs, not datagrams, and bound the share at 5% | Model: runs of 4, runs of 20, whole GSO batches: 25, 46, 6 | 99, 99, 99 |
| A policer that drops one whole batch seemed to drop half | Leave one run out of the share | Model, 80 | 100 |
| The test every 4 s cut a rival CUBIC, whose cycle at 40 ms is longer | No test while overflows go on | Model, the rival's share behind a policer and a 2 ms queue: 34, 39 | 83, 85 |
| That test kept a leg in a deep queue at half its window a fifth of the time, and its CUBIC ran slow | Test every 16 s there, and grow as CUBIC does | Lab, ours in `share/100ms/1v1`: 48 | 102 |
| Growth shows in the delay two rounds late, and overflowed a 5 ms queue every sixth | Aim lower after an overflow, and grow as TCP does for 32 rounds | Model, the rival's share: 34 | 79 |
| Jitter's floor came from a round of one sample, and from a least delay that later fell | A margin for few samples; the floor follows the least delay | Lab, one lane of three sank to half | See above |
| A new leg began at 64 datagrams under a TCP in slow start, which then lost packets | It inherits the whole window of a leg that is still starting | Lab, 200 ms: 27 | 88 |
| Any window that heeds loss starves beside BBR | The *transparent* state passes overflows on to the TCP inside | Model, 7 and 5 of our share | Lab, BBR inside: 90, 74 in a 2 ms queue; 86, 19 behind a policer; 40 in a 12 ms queue at 40 ms |
| Doubling lost up to half a round on each new leg | Stop at the rate that the first bursts' dispersion shows | Lab, `files80` 69 | 67. It read 360 datagrams for a true 350 |
| † Catching up, or a host's pause, overflowed a 2 ms queue at any rate | A shorter burst, and no cut for a delay that the queue cannot hold | Lab: 94 at 10 ms, 80 at 40 ms | 98, 94 |

### The scheduler

| Cause | Change | Before | After |
|---|---|---|---|
| A throttled port pair's rate was overwritten by others' in its queue, so the lane went back. The guess had been false evidence of a shared queue | Each candidate remembers its own policer | Sim, `throttled`: under a third for 9.8 s, at worst 48 | 1.0 s, at worst 1.5 |
| Random loss passed for a policer | Only the window says that it is policed | 13 to 22 moves in 9 s | 0 or 1 |
| † That made a lane between two policed spells count as queued, so the search kept to 18 candidates | Loss alone does not make a window's lane full. Trials are 80 ms apart, not 200 | Lab, `main-policer` at an eighth of its rate: full after 4.1 s | 0.8 and 1.4 s; 100 and 97% |
| † Policed lanes were never all full at once, so none were added | A policed lane is full, and *rising* between losses | Sim, 38 transfers on many policers: 42 | 91 |

On 100 fresh seeds at 95414ee, `farm` had a median of 99% of the ideal and a 5th percentile of 88, and `random` 101 and 84.

## What failed

- **Forgiving any single run** let legs learn a policer's losses as the path's own. Rivals kept 55 to 67%. Small windows and policed legs count datagrams again.
- **Cutting to 0.7 when an overflow came below the last plateau** gave rivals 4 to 6 points and cost 3 alone. Lowering the plateau, as RFC 9438 does, gave more.
- **Standing aside whenever TCP's window would be small** made 64 legs lose 15%, and cost 9 points beside bursts of UDP. The leg must also have lost two thirds of a sizeable rate.
- **Telling BBR from a crowd of CUBICs by its losses** was not built: to one leg, seven of its own kind look the same.
- **Pacing a leg's start.** After a repair TCP sends a whole window, and a starting leg lets it go at once: one round lost 730 of 968. At twice the window's rate, 3 s of `main-wan` at an eighth of its rate
  went from 87, 91, 75, 88 to 92, 89, 92. But at thrice, a striped transfer behind one policer stayed striped in 6 seeds of 30, against none, and twice failed some too. The cause is not known. It is `experiments/windows/paced-start.patch`.
- **A larger additive step** evened out latecomers (57 to 83) and took rivals in a 5 ms queue from 84 to 62.
- **Carrying the least delay to a new leg**, heeding every loss of a tiny window, and a higher tolerance did nothing for moves on one full link. Its queue dropped the probes, so the path is now excused.
  Of 60 seeds of `TestFullLinkCausesFewMovesAndNoHandshake`, 4 to 8 were over its limit, and then 1. Excusing a lane with a single transfer kept slow flows on a lossy path for longer in some seeds, so it takes several.

## What is left

- **`files80` stays near 70.** A file takes 0.67 s at full rate, after about seven round trips of handshake and slow start. The simulation's ideal placement gets 80% of capacity, so 85 needs more than a window.
- **`main-wan`**: in most runs one or two transfers lose a thousand segments or more at the sender, and their CUBIC stays at half rate. Unpaced starts are the likely cause.
- At 40 ms, behind a policer or a queue of 2 to 5 ms, one CUBIC keeps 72 to 84% of its share. A leg's start takes the path, and CUBIC's cycle there is seconds.
- A leg may take 10 s to stand aside beside BBR, and CUBIC inside gets as little as it would with no tunnel. In the model's 100 ms queue, BBR keeps 8 to 17% of its share beside a leg, and 56% beside CUBIC.
- Several legs in one deep queue still fill it. One that began in a queue takes 4 ms of it for jitter, and the others take that leg for TCP.
- A latecomer at 40 ms gets about two thirds of its share in its first half minute.
- `farm`'s worst seeds have short BBR transfers. Timed bursts and probe trains stay, as a window cannot time a path that it is not on.
