# One hub for 10,000 hosts: every target

The hub has two cores, and each peer pings it once a second. Figures are of two kinds.

- **Quiet:** three runs of b757a4a1's changes on a quiet EPYC VM (family 25), with 14 cores for the peers. The first met a noisy host. d1ec0504 took turns with it, and is "before".
- **Busy:** 7480d5ba on five cores of a busy Zen 5 VM, one run for each figure. Three cores are too few for 10,000 peers or 300 daemons, so arrivals there have 5,000 peers and a hub on one core.

| Case | Target | Before | Now | Verdict |
|---|---|---|---|---|
| 300 busy clients, Gbit for each CPU-second | Twice the rival's | [3.4 to 3.9](checks/first-windows-timed.md), about 1.3 times | Not timed again | [Missed](#busy-clients) |
| 1,000 of them | The rival's | | Busy: 0.09, as 1,000 daemons on three cores carried 44 Mbit/s. The rival's did not all start | Not measured fairly |
| 300 on shaped paths | Above the rival's | Level | Busy: 1.37 against 1.57 | Missed |
| 300 with their cores starved | Above the rival's | 1.8 against 3.4 | Busy: 2.5 against 3.9 | Missed |
| The server's failovers under that load | 0 | | Busy: 0 in four runs with 300, and one with 1,000 | Met there, where the server was not saturated |
| A path dies: peers silent for over 3 s | 0 | 1, 0, 0 | Quiet: 0, 0, 0. The longest were 3.01, 2.93 and 2.93 s | Met, with [no margin](bugs/late-hub-fails-over-slowly.md). The crowd allows 0.1 s for jitter |
| All up | 4 s | Over 15, 12.9, 11.7 | Quiet: 10.1, 7.6, 7.3 | [Missed](#arrival) |
| After a crash | 4 s | 9.1, 8.7, 7.7 | Quiet: 8.0, 7.0, 7.0 | Missed, likewise |
| 1,000 more are up | 2 s | 1.6, 1.3, 1.7 | Quiet: 1.7, 1.7, 1.7 | Met |
| They have pulled 240 kB | 2 s | 1.9, 1.5, 3.1 | Quiet: 3.1, 3.0, 3.0 | [Missed](#arrival) |
| A running transfer's stall then | 1 s | 0.12 | Quiet: 0.14 at most | Met |
| Control delay in `top`, a scrape or a route change | 0.1 s | 0.04 | Busy: 0.014, 0.010, 0.017 | Met |
| Idle | 2% | 5.2 | Busy: 5.6 | [Missed](#idle) |
| Pinged | 35% | 89, 84, 84 | Quiet: 90, 74, 78 | [Missed](#pinged) |
| Memory | 200 MB | 286 | Busy: 249 and 272, and 241 idle | [Missed](#memory) |
| An upgrade's pause | 0.25 s | 0.49, 0.38, 0.35 | Quiet: 0.30, 0.27, 0.26 | [Missed](hub-upgrade.md) |
| A relay settles | 10 s | 31, 31, 25 | Quiet: 31, 31, 31, before its last fix | [Missed](#a-relay) |
| 300 callers of a slow Nebula, times Nebulas' wait | 1.2 | 1.08; 1.61 | Busy: 1.09 with Laneway's lighthouses; 1.72 with Nebula's | Met; [missed](#a-slow-nebula-hub) |
| An hour of churn | Level | [0.02 MB a minute](light-peer-profiles.md#profiles) | Not run again | Met with 500 peers. Never run with 10,000 |

## Pinged

**It is no regression.** With 3,000 peers on one machine, da8302b took 58 to 61% of a core and 7480d5ba 17 to 27%. The target came from a machine where Nebula took 40% with 10,000. Here it takes 83%.

| What answers 10,000 pings a second | µs for each |
|---|---|
| `experiments/bare-hub`: four system calls, and nothing else | 22, 22, 23 |
| The same, with the interrupt by which the lab moves a datagram to its router's cores | 28, 29, 29 |
| The target | 35 |
| Laneway | 61 to 78 |
| Nebula 1.11.1 | 83 |

So the kernel leaves 6 µs of the target for the cipher, the firewall and the rest. In `perf`, Laneway's system calls have 47%, and the control goroutine about 15%.
The remainder is flat, and led by plain look-ups of 1 to 1.5 µs each. Cache misses are the likely cause, which no experiment has confirmed.

## Idle

With `punchy.punch` off at both ends the hub takes **1.4%**. With it, it sends 2,000 punches a second, and discards about 6,000. Nebula takes 4.6% here.

## Arrival

Public-key work takes about 230 µs a peer, so its roofline is 1.2 s on two cores. The rest was taken away in turn.

| 5,000 peers on one core | All up, s |
|---|---|
| As they are | 4.8, 4.5, 4.9 |
| Each sends one ping only | 3.7, 4.1, 4.0 |
| And keeps to Nebula's protocol, so it has no Hello, probe, report or driver | 2.8, 2.9, 2.9 |
| Nebula's protocol with all the pings. Such a caller is never told "later" | 4.8, 4.8, 4.1 |

The pings of those who are up cost a fifth, and Laneway's own messages a quarter. In a profile, the collector has 11% and route look-ups 3%. [Needless searches](late-hub.md) had added 4 s on the quiet VM.
Why that VM needs 7 s where this table suggests 5 was not traced. Its pings cost about a fifth more.

A pull that loses a burst waits 0.2 s, and then twice as long each time, so 3.0 s is its fourth timeout. Where they are lost was not found. A larger buffer at the file server gave 1.8 and 2.9 s with 7,000 peers on one core, against 3.1 and 1.9.

## Shards

**They would not pay on two cores.** An arrival keeps 175 to 185% of them busy, so a perfect division could gain 8 to 12%. [The trial](control-shards.md) agrees: 7.3 to 7.6 s, against 8.0 and 8.8 in its runs with no storm.
Pings, punches and memory do not wait for the control goroutine. On eight cores, four shards halved the arrival.

## Memory

Before the last change, an idle hub's 281 MB were 185 of live heap, 50 unused in its spans, 29 of the binary, and the runtime's own.
A tunnel expands six keys and goes on using two, which kept the pages of all six. Letting every key go before a trim saved about 40 MB.

Peers that keep to Nebula's protocol have no driver, paths or lane keys, and took 8 kB less each: 145 to 151 MB for 5,000, against 183 to 194. That is 80 MB of 10,000's, and the target needs 45 of them.

## A relay

On the quiet VM half the pairs met in 6.5 s. But 1 to 9 had not in 25 s, and the hub was by then nearly idle. Logs of such pairs on the busy VM showed why.
The lighthouse's queue had overflowed with probes and dropped the target's update, so its replies named no relay. The next update came 10 s later, with everyone else's, and could be dropped again.

Probes now leave a quarter of that queue free, and a first update is repeated. With 9,500 peers on one core, a relay settled in 42 s before, and in 18 s after. **It was not timed again on the quiet VM.**

What is left is a storm of searches once the relay is over 0.7 s late. On one core, 5,000 peers stay short of that and settle in about 7 s. 8,000 take 9 to 17 s, and keep the core busy for seconds more.
Three more changes were tried, in 11 runs on cores so busy that no gain could show. They are in `experiments/late-hub`: more turns for timers, a doubled timeout after a needless search, and no heed to urgent probes.

## A slow Nebula hub

`lanelab storm --peers 300 --hub-quota 0.1 --hub-cores 1 --stock-hub`, once each.

| Callers | Last answer, s | The hub's CPU, s | Handshake messages, and tests, from each |
|---|---|---|---|
| Nebula | 3.4 | 0.30 | 3.7, 0 |
| Laneway, whose lighthouses say that the hub has many callers | 3.7 | 0.38 | 2.1, 13 |
| Laneway, with Nebula's lighthouses | 5.8 | 0.59 | 6.6, 14 |
| The same, built with no copies from other ports and no tests of the path | 3.3 | 0.32 | 4.1, 0 |

Those copies and tests are the whole miss. They are how a caller passes a dead path in 3 s, so [they stay](bugs/callers-and-slow-hubs.md).

## Busy clients

With cores to spare for the clients, [system calls have 58%](busy-server-timed.md#where-the-cpu-goes) of the server. TCP makes super-packets of 6 kB there, and [36 kB raised the figure by 44%](busy-server.md#the-roofline-and-what-is-left).

With 300 daemons on three cores, those are the limit: the server used 0.7 of a core, and carried 1.7 Gbit/s against the rival's 4.1. A server that is not behind forms no batches.
Of the clients' cores, the data path had 31%, Go's monitor thread 14%, its scheduler 11%, control 7% and the collector 6%. No experiment removed those, so this miss is only profiled. Transfers stalled for up to 8 s there, and the rival's for 3.
