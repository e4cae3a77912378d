# Open: a search fills a paused Nebula's socket

> **Open: packets are reordered or lost.** Our probes can fill a paused Nebula's socket. Raise its `listen.read_buffer`.

**Found by** the `clients3` tester, a model, as a lead behind our relay. Another model traced it. Promise C8.

**How it shows.** An untuned Nebula 1.11.1 is sent 25 datagrams a second, and is stopped.

| Sender | Pause | Lost |
|---|---|---|
| Laneway | 2 s | 0 |
| Laneway | 3 s | 3 |
| Laneway | 6 s | 78 |
| Laneway, with 4 MiB for Nebula's `listen.read_buffer` | 6 s | 0 |
| Nebula | 6 s | 0 |

Behind our relay it loses about 64 at 20 a second, whoever the sender is. Behind a Nebula relay it loses none.

**Cause.** A default socket holds about 256 short datagrams. A pause looks like dead paths, so we search. Behind our relay a capture had 150 probes in those 6 s, and some 50 tests and other messages, beside 120 of data.

Many peers need a shorter pause. The `wnat3` tester, a model, had 20 new callers overflow a relay in 2 s, even before [their requests began searches](relay-request-stays-on-a-dead-path.md). A bystander lost 8 datagrams, and none with b7a7fb0. That difference was not traced.
Now that socket drops 109, and the callers lose 82. A second run of b7a7fb0 gave 98 and 71. In the simulation each caller sends nine datagrams, and searches too if its periodic check falls into the pause.
Repeating a request only once a second while its hop is silent was tried there. The relay was sent 528 datagrams in place of 740, which is still twice what it holds, and a lost request would wait that second. It was not kept.

**Tried.** Rounds of 2, 4, 8, 16, 16, 8 and then 2 probes, in place of 2 to 64 and then 8. The pause still lost 30, and failover missed its 3 s more often:

| Dead paths of eight, there and back | Misses in 1,000 simulated faults, now | With the narrower rounds |
|---|---|---|
| 7 and 0 | 0 | 2 |
| 6 and 6 | 0 | 20 |
| 7 and 7 | 148 | 429 |

Only an answer tells a pause from dead paths, and it comes after the probes have left. So the search is unchanged.

**Tried again: a cap on unanswered probes.** The plan was to cap only light flows, whose data a socket could hold, and to lift the cap once some path has been found dead.
These are the pause of 6 s with a real 1.11.1, two runs each, and 2,000 faults on the monitor's model of Nebula, all at 25 datagrams a second.

| Rounds, of which the last repeats | Lost in the pause | Misses of 3 s: 4 and 4 dead | 7 and 0 | 6 and 6 | 7 and 7 |
|---|---|---|---|---|---|
| 2, 4, 8, 16, 32, 64, 8, as now | 78, 78 | 0 | 0 | 1 | 281 |
| 2, 4, 8, 16, 32, 64, 2 | 74, 74 | 0 | 0 | 1 | 281 |
| 2, 4, 8, 16, 32, 2 | 36, 36 | 0 | 0 | 24 | 746 |
| 2, 4, 8, 8, 2 | 13, 13 | 2 | 45 | 363 | 1,285 |
| 2, 2, 2, 1 | 2, 2 | 95 | 528 | 1,061 | 1,721 |

No cap ends the loss, and each that halves it slows the failover of a host with one tunnel, which has no other evidence. None was kept.
The wrong guess was that probes are nearly all of it. With almost none the socket still overflows, so the data and our other messages fill it alone.

**Test.** `TestUntunedNebulaLosesNothingInAPause`, in `e2e`, is an expected failure. So is `TestMoreCallersFitASilentNebulaRelaysSocket`, in `internal/sim`.

**Considered, and not built: holding the data at the gate** while a search goes unanswered, so that only probes overflow. A dead way back looks the same, and there a one-way stream that now flows on would stall until the search ends.
TCP's held retries would also teach it a round trip of seconds. That trades the promise for dead paths against a pause of an untuned peer.
