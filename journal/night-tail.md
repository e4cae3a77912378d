# The night's tail

**Problem.** With [budgets](trunks.md) a night still took 1.66 to 1.84 times its limit. Caches took 2.8 to 3.2, or 1.9 to 2.7 striped. Dozens of jobs stalled for 3 s, and the slowest calls took 0.8 s. The table had only sums.
So `lanelab night --keep-logs` now saves a trace, which `experiments/night/digest.py` boils down. Figures marked *real* are of 900 daemons on a quiet 32-vCPU EPYC VM. *Starved* ones are of 150 daemons on four shared cores, where stalls are easy to catch.

## Real daemons, before and after

One run each, in turn, on fresh seeds, with at most 2% stolen. *After* has the first fix of the caches, the fix of the stalls, and the late first flight. It lacks the second fix of the caches and that of the Nebulas.

| | Before (50921b12) | After |
|---|---|---|
| The default night: scenes; frames; caches, times the limit | 1.40; 1.39; 3.13 | 1.35; 1.30; 2.79 |
| Its stalled jobs in scenes; frames | 139; 22 | 20; 2 |
| Its calls' slowest 1% in scenes; frames, ms | 1,213; 818 | 497; 857 |
| Striped frames, and then caches | 1.36; 2.18 | 1.36; 1.82 |
| Dropped in those caches, % | 15.8 | 0.1 |
| Striped scenes, and then caches | 1.31; 1.64 | 1.33; 1.36 |
| Stalled jobs in those scenes | 30 | 1 |
| TCP resends in scenes and frames, % | 0.5–0.6 | 2.3–3.5 |

The jobs that still stall waited up to 5.9 s, most of them for the second filer. They were not captured. `experiments/night/stalls.py` prints the segments around such stalls.

Before any of this, half on Nebula with a path dead took 1.32 in scenes, with 186 stalled jobs. A killed filer made scenes take 4.63, with a stall of 34 s.

## Caches

**By default the phase cannot take under 2.4 times its limit.** Each flow keeps to one lane, and the largest file is 30% of a trunk's bytes on one path of eight. With headers that is 2.45, which the simulation reaches. The limit is fair only with `lanes.stripe`.

The rest was one confusion. Nine hosts took 1.23 striped, and 900 took 2.15 on the same trunks, though the render hosts only made calls. A host asks for fewer reports when it has 20 busy tunnels, or when it or its peers run late. All else read that request as "this transfer is one of a crowd":

- Twenty callers were enough. So was the lateness of the phase before, which fades over 15 s.
- The filers' transfers then began in trains at 5 Mbit/s, divided among eight legs. TCP timed out at its first flight, and left slow start.
- Their schedulers rested, so eight lanes stayed on three or four paths. The trunk carried 30% and dropped 10 to 25%.

Now only tunnels that carry a transfer count as a crowd, and a Report says which kind of delay it asks for.

| Caches after frames, simulated with late render hosts, three seeds | Striped | Default |
|---|---|---|
| Before | 2.76–3.60 | 2.82–4.45 |
| Lateness alone is no crowd | 2.76–3.60 | 2.80–3.88 |
| **Nor are callers** | 1.13–1.35 | 2.50–2.60 |

On real daemons a second effect remained. The filers began 0.1 to 0.4 s before the last of the crowd had been forgotten, stayed in trains for a further second, and left with windows of 11 kB.
A tunnel now stays for half as long as it has been in the crowd, up to that second. A leg that never found its share starts as a new one does.

- **The flag was first a tag in the Hello.** Three more bytes in every Hello redrew all the simulation's seeds, and four tests failed by chance. A byte after a delayed Report changes nothing for a pair with no delay.
- **Twenty busy tunnels must still prime the next crowd.** Without that, first flights crossed plain, and 130 clients of a lossy path sent trains of 5 kB for 7.

## Stalls

They were our own drops. A capture at the filer showed the same in each:

1. A stream's queue passes 1 s, so we drop its head to slow TCP.
2. TCP resends that segment, at the back of the queue. The program reads nothing meanwhile.
3. The leg's rate falls, as the crowd grows or the budget is cut. 80 kB then take 4 s.

| Option | Result |
|---|---|
| Let the retransmission overtake | It breaks the promise of order |
| Drop at the tail | The retransmission still waits behind a whole window. Not built |
| Never drop | The queue grows to 512 KiB, or 6 s, and so does TCP's timeout. Not built |
| Empty the queue at each signal | TCP would send about 40% twice. Not built |
| **Drop what is ahead of it, once it has waited 1 s** | *Starved*: 8 and 12 stalled jobs for 97 and 99. Simulated beside 300 rivals: 20 for 104. TCP resends 2 to 3.5% for 0.6, none of which crosses twice |

A wait of 1.5 s cut TCP's resends from 2.5 to 0.9%, in a simulated night with late hosts. But where each host had only 20 kB/s, 81 jobs stalled for 52, so it stays at 1 s. Sparing queues of under 24 KiB made that case worse again (117). These are two or three seeds each.
The drop that slows TCP could also hit a retransmission, which then cost a timeout. It now spares them, to no effect that the simulation shows.

Two smaller causes were losses that nothing repaired, under a TCP timeout that the queue had raised to 3 to 7 s. A connection counted as new for 0.5 s from its SYN, and a late handshake outlasted that. And after a daemon's restart its transfers had no SYN at all.

## Nebulas that finished last

With half of the hosts on Nebula, 90% of the simulated frames were done by 1.05, and the last by 1.51 to 1.66. We had guessed at crowded paths, which a hub cannot steer a Nebula off. But the trunk was empty, and some 25 Nebulas each sent 250 kB/s.
That was [our intake](bugs/tcp-stalls-with-nebula.md). Each had taken the crowd's overflow for its own, and the limit takes 7 s to lift. It now needs ten of the peer's own datagrams in the queue, and the last ends by 1.13 to 1.18.
To lift all limits once four tunnels had one made no clear difference beside that (1.33 for 1.36, with 49 Nebulas and queues of 40 ms), and was left out.

**Nebulas are still outside the budget**, and get 2.4 times the others' rate in simulated scenes. Their pacer could take the trunk's share as its rate. But at 330 kB/s its queue is one burst, with calls and bulk in it together, so it would be a policer. It was not built.

## Crowds with the last release

`--stock 1 --nebula PATH` puts the render hosts on another Laneway. With 90 hosts on four overloaded cores, this build's filers served e3a2b90a's render hosts, the reverse, and a half-and-half crowd, in scenes and frames. Every byte was exact, the hosts had lanes, and at most 2 of 168 jobs stalled. The times there say nothing.

## What is learnt once for a crowd

That a lossy path exists, and what the crowd loses elsewhere, [now bound each tunnel's tolerance](bugs/crowd-leaves-a-lossy-path-late.md). *Which* path is at fault cannot be passed on, since the hash takes in the peer's address: a port that is dead for one peer says nothing for the next.

## A killed filer

Its peers have new tunnels within about 2 s, *starved*. The stall is TCP's own timeout, which the queue of 1 s had raised to 3 to 7 s, and which doubles if it fires before the tunnel is back. Nothing of the queue outlives the daemon, so only a shorter queue would shorten it.

## Lanes at the start

Each render host opens eight lanes to each filer in the first second, 14,300 in all, since nobody has yet counted the crowd. Opening them by flow for ten minutes after a crowd changed nothing: 1,660 for 1,716 simulated, and 1,219 for 1,338 *starved*. We did not find out why.

## Calls

The slowest calls wait for a core. The render hosts' 14 cores are 100% busy for the first 8 s of scenes. About 8% of the calls are then over 90 ms late with no segment sent again, typically by 130 to 180 ms. Another 2 to 3% outlast TCP's timer, and take 0.3 to 0.9 s.
