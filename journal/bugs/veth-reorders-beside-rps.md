# Three scripts lost a few datagrams, only when many ran at once

**Found by** a developer, a model, who ran 22 scripts at a time. `packets-fragments-of-two-flows` once lost 1 datagram and `packets-paused-relay-too-old` 27. `packets-relay-to-nebulas-late` once counted 1 as `late`.

**Cause.** Their network reordered. Those runs' counters were not kept, so this rests on a reproduction, with captures at the hosts' cards. All runs were on three cores.

| Beside the script | Fragments: runs that lost | Paused relay | Relay to Nebulas |
|---|---|---|---|
| Three busy loops, and two or four other such scripts | 0 of 23 | 0 of 34 | 0 of 8 |
| Two other such scripts, and plain TCP in other namespaces, whose veths use RPS | 6 of 7, up to 56 datagrams | 6 of 6, up to 509 | 8 of 8, up to 232 |
| The same, with RPS on the script's own veths too | 0 of 6 | 0 of 6 | 0 of 8 |

In the second row every capture of the first sender had its data in order, and the receivers' had not. In the runs that were added up, the loss was exactly the receiving daemon's count of `late`. No socket or device dropped anything.

A veth puts a packet in the sending CPU's backlog, which all namespaces share. That is usually emptied before the send returns. The likely mechanism is that it is not while others' RPS fills it, so the next send, from another CPU, overtakes.
RPS keeps each flow in one backlog. These three scripts set none, and those with rates or delays do. 27 datagrams are about one batch at that script's rate.

**The daemon's part.** A receiver waited at gaps only once it had had to drop a late packet, so a path's first reordering cost a batch.

| Option | Moves in 7 s of 32 transfers on one full link of 20 Mbit/s: median and most of 40 simulated seeds |
|---|---|
| As before | 1, 21 |
| Wait 1 ms at every gap | 4, 25 |
| Wait 2 ms at every gap | 9, 38 |
| **Kept:** wait 2 ms, unless the leg has given up a gap in the last second | 1, 14 |

Those moves are all needless, and the third row failed `TestFullLinkCausesFewMovesAndNoHandshake`. The likely reason is that each wait releases a burst, whose acknowledgements draw another into the full queue.
That was a surprise, as the lab had shown no cost for 1 ms at every gap. These are medians and ranges of four seeds, run in turn on four cores:

| Case | No wait | 1 ms |
|---|---|---|
| `main-loss`, Gbit/s | 2.71 (2.22 to 3.25) | 2.58 (2.48 to 3.27) |
| `zipf`, Gbit/s | 4.65 (3.63 to 5.35) | 4.83 (3.72 to 5.10) |
| `udp64`, Mpps | 0.44 (0.41 to 0.49) | 0.41 (0.25 to 0.45) |
| `lossy`, Mbit/s | 33 (28 to 38) | 34 (31 to 36) |

The rule that was kept holds a leg up for at most 2 ms a second.

**From a Nebula.** The wait was at first only for a Laneway's data. A Nebula's counter has gaps with no loss, as its tests go to addresses that may not answer, and waiting there broke two simulations.
A relay's renewal stalled a flow for 115 ms, as a message's wait became that for a change of path. Letting only data wait cured that.
But an overflowing hub was then still sent 4% more probes, which passed its test's limit on 4 seeds of 12, against none. The simulation's Nebula runs our receiver, so that may not be real.
It was later tried again, and the whole simulation passed, and that test on 12 seeds. Only a Nebula's data waited, and not its messages or relay frames.
That was undone (c7e69ceb has it). Callers of an overflowing Nebula hub sent it 11,759 to 12,956 probes on ten seeds, against 11,300 to 11,976 without, and `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` allows 12,500.

That was the simulation's doing. Its overflowing hub is a Nebula played by our own receiver, so it too waited at each first gap, which no real Nebula does.
With the wait off in simulated Nebulas alone, the ten seeds gave 11,300 to 11,976 again. So a Nebula's data now waits, though its messages and relay frames do not.
A first loss then delays it by 2 ms, at most once a second. `TestNebulaThatLeavesItsRelayLosesNothing` and the helper `arriveBy` had to allow that.

**What else is left.** A first reordering still costs a batch if it is by more than 2 ms, or comes within a second of a loss. The three scripts were not run again beside RPS.

**Wrong guesses.** Starved threads, a full queue of the device, and a race as the relay wakes.

**Tests.** `TestAPathsFirstReorderingLosesNothing` lost five packets before. `TestOrderOnPathsThatSwapAndDouble` covers a path that goes on reordering.
