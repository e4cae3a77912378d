# A wave of uploads

**Problem.** In [the night's](night.md) frames 900 hosts begin to upload at once. With [the larger first window](first-window.md) their trunk dropped up to 7%, the phase took 1.33 to 1.42 times its limit, and the slowest calls up to 1.1 s. [3,000 hosts](night-on-many-machines.md) took 4.0.

**Decision.** A host with 20 tunnels says in its Hello that it is a hub. Its peers open with what a usual TCP would send, answer their first grants out of step, and in a large crowd open no lanes.

Times are the last job's, over the limit. *Real* is 900 daemons on a VM of 32 vCPUs that ran nothing else, one run for each figure. *Thin* is `simnight --hosts 375 --paths 1 --length 8s --phases frames`, where a host's share is 100 kB/s, as at 3,000 hosts.

## Result

*Real* frames as the first phase, untraced, in turn on seeds 7401 to 7403. Up to 21% of the filers' cores and 11% of the render hosts' was stolen, in one run before and two after. A first run on the fresh VM (before: 2.04) is left out.

| | Before, 68d5bcd7 | After, 0185e35e | Target |
|---|---|---|---|
| Times the limit | 1.82, 1.29, 1.38 | **1.14, 1.18, 1.21** | 1.25 |
| Dropped, % | 4.1, 3.9, 2.9 | **1.6, 1.7, 1.3** | 2 |
| Stalled jobs | 5, 0, 0 | **0, 0, 0** | 0 |
| Calls' slowest 1%, ms | 763, 570, 580 | 297, 346, 336 | 100: missed |
| CPU-s a Gbit at render hosts | 5.1, 4.5, 4.8 | 3.6, 3.8, 3.9 | |
| At the filer | 2.5, 2.4, 2.4 | 2.0, 1.9, 2.0 | |
| TCP resent, % | 6.4, 6.1, 5.8 | 7.1, 6.9, 6.8 | |

Striped frames, which still open their lanes, took 1.21 and dropped 6.4% (one run).

## What a wave sent

Counters in each daemon, summed for each 100 ms, showed five things.

| Cause | How it showed | Cure |
|---|---|---|
| A leg's first window is 90 kB, and the route lets TCP fill it | *Real*: 146 MB left before any grant. The trunks' queues hold 12 | Until a hub answers, each stream sends 11 datagrams: 50 to 60 MB, or 36 with as many for a whole leg |
| Each tunnel opened eight lanes, and proved their paths | *Thin*: 5.1 MB of probes in 0.3 s, beside 9.7 of data, and then as much as the trunk carries. *Real*: 8,900 lane handshakes | A hub's peer waits for a Report, 100 ms and two round trips. Under the budget of a crowd of 70 it asks for none: 0.8 MB, and 1,500 |
| Trains under grants began at 3 to 5 datagrams | *Real*: they took 4 s to reach 11, on cores that were full | They begin whole |
| A first grant released up to three trains at once, from everyone | That is why whole trains had doubled the drops | The first waits a random part of a train |
| Repairs did not say that more was waiting | *Thin*: the hub counted 32 to 59 busy senders of 120, and granted twice its budget | They do |

## Each change's gain

| Simulated frames, two or three seeds | Before | After |
|---|---|---|
| The opening, at full size: dropped, % | 9.1, 10.5 | 3.6, 4.6 |
| The same with one opening for a whole leg (not kept) | | 3.5, 3.0 |
| First trains out of step, at half size on paths of 50 Mbit/s: dropped, % | 10.2–11.2 | 6.5–9.0, and 0.08 slower |
| Dropping needless copies, at 100 kB/s a host: time (one seed) | 1.66 | 1.29 |
| *Thin*, from 24 to 28% dropped and 12,000 control datagrams a second: counting repairs alone | | 18.5, 18.9; 6,900 |
| No lanes alone | | 17.2, 19.9; 5,300 |
| Both | | 12.8, 13.5; 3,100 |

| *Real* frames | Time | Dropped, % | CPU-s a Gbit at render hosts |
|---|---|---|---|
| With neither the opening nor whole trains | 1.38, 1.34 | 1.4, 2.4 | 5.1, 4.9 |
| The opening | 1.31, 1.35 | 3.0, 4.4 | 5.2, 5.2 |
| And whole trains | 1.30 | 2.3 | 5.0 |
| All but the change to lanes | 1.30, 1.31 | 2.0, 1.4 | 4.9, 4.8 |
| All, after scenes, with a cruder rule for lanes | 1.21 | 3.1 | 4.5 |

These are of different seeds and bases, and all but the first row were traced. The second and third had one opening for a whole leg. Most of the gain is from the lanes. **On real hosts the opening shows no gain in drops**: they wait for cores, which spreads the wave, and the drops come later, in [the first bout](#what-is-left).

- **An opening is for each stream**, so that eight short files at once are no slower than with TCP's usual window. Uploads to a hub lose the larger window's gain in their first round trip, and get lanes 0.1 s later. That was not timed.
- **A needless copy** is a retransmission whose original still waits in the stream. The simulated TCP has no F-RTO, so it sends far more of them than Linux does: 1 to 3 MB of 2,200 on real daemons, and 0.4% at 100 kB/s.
- **A queue of under 128 KiB no longer slows TCP.** With 150 real hosts at 100 kB/s our own drops fell from 6.0 MB to 3.0 (one run each). At 900 they are still 4 to 7% of the bytes, and are nearly all that TCP resends. None of them has crossed the trunk.
- **A slow host probed without pause**, since its own queue lowered its lane's weight and no move ever finished. A rest after such an attempt took its least rate in 12 seeds from 94 kB/s to 180.

## Where a slow call's time goes

Each daemon logged every call's request and answer, as it read them from its device and from its socket. TCP's timestamp gave the wait in the device, and the kernel's stamp that in the socket. *Real*, in frames, before the changes to lanes:

| ms | Median | 90% | 99% |
|---|---|---|---|
| The request waits in the render host's device | 2 | 54 | 380 |
| It crosses, on trunks of 1, 10 and 20 ms | 13 | 24 | 54 |
| It waits in the filer's socket | 1 | 12 | 30 to 170 |
| The answer waits in the filer's device | 1 | 3 | 17 |
| It waits in the render host's socket | 4 | 71 | 421 |

**Wrong guess: that calls are lost.** At most one of 5,000 was. The retransmissions that the lab counts are TCP's answer to the wait.
The wait is the render daemon's for a core: 894 share 14, which are 100% busy for the first 4 to 6 s. Turning off Go's collector changed nothing (347 and 453 ms). Only less CPU, or more cores, will meet 100 ms on this rig.

## What failed

| Tried | Result |
|---|---|
| Counting what a bout gains with no loss as nobody's | Beside 8 CUBIC transfers scenes took 1.75 to 1.93, for 1.5 |
| The same only while a fifth of the trains meet no queue (`experiments/trunks/idle-gains-are-free.patch`) | Two filers dropped 4.9 to 6.5% for 4.5 to 9.2, but a crowd kept only 68% of its share beside 4 rivals |
| No first bout | *Real*: 0.3% dropped, and 1.49 times the limit. The trunk stayed a third empty for 3 s |
| No bout while senders overrun their grants | No change |
| An opening of 3 datagrams | 11.5% dropped for 12.8, at 100 kB/s a host |
| An opening that grows with what is acknowledged (`experiments/trunks/growing-openings.patch`) | No gain with two filers. Not run on real hosts |
| Trains of 32 datagrams for late hosts | *Real* scenes: 4.07 CPU-s a Gbit, for 4.06 to 4.11 |

**A stall of our own making.** A dozen traced runs had 50 to 1,400 stalled jobs, and whole daemons heard nothing for 6 s. We suspected the order guard's holds, the RTNL lock, and `sched_yield`, and hoped to have found [the stall that had never been traced](checks/night-with-bouts-timed.md#a-change-that-stalled-the-scenes).
`experiments/night/deaf.py` found their threads in `path_openat`. Only the tracing opens a file from a worker: 900 daemons each created theirs in one directory, whose lock passed from one starved thread to the next. The callers were spared, as they had opened theirs before.

So on full cores any kernel-wide sleeping lock can hold hundreds of daemons for seconds. The same samples found threads waiting for the RTNL lock, which makes it the likely cause of that earlier stall, but does not prove it.
The first run on a fresh VM was also slow in all five sittings, whatever the build, with up to 241 stalled jobs where little was stolen.

## What is left

- **The first bout makes what drops remain.** In the traced runs, while senders are short of cores, their trains come in bunches, so the mean queue is at its target on a trunk that is 55% full. The bout then takes the rest for a gain from rivals, and accepts 5 to 30% of loss for about 2 s. Each cure above cost the share beside TCP, or time.
- **Two filers' drops lie near their test's limit** of 8%: 4.7 to 8.9 in eight seeds, and 4.2 to 7.7 before, when the simulation gave no larger first window.
- **Each daemon's first reading of its host's load** comes as the wave does. With none, render hosts took 4.1 CPU-s a Gbit for 4.3 to 4.4 (two runs each, with the stall above).
- **A killed filer's stalls** were not worked on. A queue of up to 128 KiB now goes unsignalled, which can lengthen TCP's timeout at a small share. Clamping the reader's window would bound the queue with no drop. It was not built.
