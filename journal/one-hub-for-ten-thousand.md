# One hub for 10,000 peers

**Problem.** In `lanelab crowd`, a hub on two cores had not answered 10,000 peers after 25 s. A route change or a status held its control goroutine for seconds, it took 450 MB, and an upgrade stopped traffic for over a second.

## Result

da8302b and cd47be7 took turns on a quiet 32-vCPU EPYC VM, three times each, with three crowds side by side. Each hub had two cores and its peers eight or nine. The peers were cd47be7's.
da8302b often ran out of its minute, so a dagger marks figures from an earlier series, with the peers of 3a09101. The candidate includes [back-pressure](back-pressure.md).

| Server | Goal | da8302b | cd47be7 | Nebula 1.11.1, once, on busy cores |
|---|---|---|---|---|
| All up, s | 4 | Over 25, with 1,100 to 2,100 left | **7.7 to 9.3** | 47 |
| After a crash | 4 | | **7.4 to 8.2** | |
| Control delay in the arrival, s | | 2.5 to 3.8 | 0.14 to 0.23 | |
| In a scrape | 0.1 | 0.8 to 1.2 | 0.007 to 0.009 | |
| In a route change that concerns no peer | 0.1 | 1.2 | 0.008 to 0.038 | |
| In a reload | 0.1 | 1.1 | 0.037 to 0.071 | |
| In `top` | 0.1 | 1.7 to 4.8† | 0.012 to 0.027 | |
| Idle, % of a core | 2 | | **6.0 to 7.8** | 5.6 |
| Pinged | 35 | 123 to 160† | **69 to 79** | 74 |
| MB | 200 | 476 to 490† | **290 to 329**, and 480 under `top` | 185 |
| Upgrade's pause, s | 0.25 | | **0.29, 0.30, 0.41** | |

A gateway had all up in 8.5 to 10.9 s. A lighthouse took 9.7 to 12.6 s, and 7.9 and 8.3 s after a crash.

## Each step

These are single runs on five busy cores, of which the hub had two. The peers were often the limit there, so profiles count for more than times.

| Step | Alone |
|---|---|
| Sweeps of 64 tunnels, a status in pages of 256, and turns of 128 timers | The arrival's control delay fell from 1.3–3.3 s to 0.35–0.64 on the quiet VM. **But a storm of probes then never ended**: the hub stayed at 195% and the peers at 100%, where da8302b calmed down. It needed back-pressure, and that must count late timers, since events are now read on time |
| The watcher asks the kernel for every answer again, and keeps its `uplink.Set` if none has changed | An unrelated route: 0.18 to 0.07 s. A change that does concern peers still takes the sweep |
| The idle check asks once for each route, and for 128 destinations in turn | 2,048 look-ups a second became about 135. The price: a path MTU that the kernel learns for one of 10,000 peers is noticed within 160 s, and was within 10 |
| A status judges each peer once | It made 250 MB of garbage, most of it by judging each peer eight times |
| A shed caller is given a time | The peers sent 2.8 handshake messages each. An earlier trial counted 13 to 21 |
| A recv_error by the base's path puts off the search for 2 s | In the simulation each peer of a restarted hub sent it 42 probes, and now at most 8 |
| Keys are expanded on use, short replay windows, no maps for one path, no table for absent lanes | Six keys took 4.7 kB, and three windows 3 kB. About 17 kB a peer are left, in some 70 places |
| Memory is returned after a burst | 346 MB became 292 |
| The index table grows. A flow keeps its route while other peers come and go | Not timed. Neither showed in a profile of light peers |
| Upgrade: lazy keys, and peers in messages of 128 | 1.17 s for 10,000 became 0.32 s for 5,000 |
| Upgrade: routes are looked up before the pause | 0.30 s for 10,000. They were 60% of the installing |

With 2,000 peers, da8302b handed over to this build, and this build to da8302b.

## The misses

**All up.** A responder checks one signature and makes four X25519 multiplications. That took 258 µs here (`BenchmarkBase`), so the roofline is 2.6 s of CPU, or 1.3 s on two cores. The arrival takes about 15 s of CPU.
Of a profile, 23% was key exchange, 21% the data path, which already carries the pings of those who are up, and 12% the collector. The control goroutine had 36%, with 9% in route look-ups.
Sends took 13%, over half of that the interrupt by which the lab moves a datagram to its router's cores. A new peer is sent about nine. Fewer of those, and look-ups by prefix, would come next.

**Idle.** The lab's hub has `punchy.punch`, so it sends 2,000 datagrams a second, and discards as many. The checks that send them took 65% of its time, and discarding 10%. Nebula does the same.

**Pinged.** 79% is the data path, and most of that the kernel's.

**Memory.** The largest part is the lanes' driver, at under 3 kB. Reaching 200 MB takes a light peer that has no driver or path state at all.

**Upgrade.** For one peer, on busy cores: saving 12 µs, encoding 11, decoding 10, installing about 18. Saving still comes before the rest begin.

## What failed

- **Weak pointers for expanded keys** need no sweep. But the collector runs all through an arrival, so each peer's keys were expanded 27 times, which was half of its garbage. Keys now go when they are idle.
- **Keys were guessed to be most of the upgrade's pause**, from a benchmark in the simulation, which has no kernel to ask.
- **Warming the old process's heap** before the pause: 0.18, 0.20 and 0.21 s for 6,000 peers, against 0.16, 0.14 and 0.18 without.
- **A cheaper crowd.** Its profile was flat, and much of it the kernel's. Nothing was changed.
