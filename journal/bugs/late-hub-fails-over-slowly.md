# Partly open: a late hub leaves a dead path slowly

> **Open: flows take over 3 s to resume.** A search for a path is slow at a hub that is short of CPU.

**Found by** [timing a hub with 10,000 peers](../light-peers.md). In one run of three, 21 peers had no answer to their pings for over 3.1 s, and one for 3.72 s. The hub's control plane was up to 0.2 s late.
That run's peers were not traced. A simulated hub that is stopped for part of every 450 ms shows two causes.

**Fixed: a failed exchange passed for a good one.** A ping and its answer stand as each other's acknowledgement, until the peer's probes say otherwise.
A late hub read those probes first, when there was nothing to undo, and then settled the exchange. So it noticed only at the next ping. No exchange is now settled while a report is asked for.
With stops of 150 ms, 7 seeds of 30 had a silence of over 3 s, and now none. The first attempt guarded only the path that needs no step, and changed nothing, as the tick settled it instead.

**Left.** Each round of the peer's search, and of the hub's own, waits for the hub, and the timeouts are lengthened for its lateness. A failover of over a second loses two pings, which is a silence of 3 s.
With stops of 300 ms, one peer of 200 is silent for 3.15 s on 1 seed of 8. With 400 ms, 1 to 7 are on every seed, for up to 4.05 s.

**A wrong guess: leave the hub's own pauses out of its search's timeouts.** In three traced cases the hub moved within two of its spells of running, so there was little to leave out.
In two, both directions were dead, and the peer and the hub left their paths up to 0.9 s apart. In all, the move came within 2.8 s of the fault, and the rest of the silence was the wait for a ping.

**Fixed: [timers starved in an arrival](../hub-turns.md).** Just after 10,000 peers had arrived, a hub with 8 cores showed it on every run of `lanelab crowd --peers 10000 --hub-cores 8 --events path --watch 4s`.
Of the 2,340 flows on the dead path, 313 to 903 were silent for the whole 4 s, and 958 to 2,370 at 0a1fe196. After 4 s of rest, in one run, none was, and the longest silence was 3.02 s.
`experiments/shards/trace-an-arrival.patch` traces the hub, and turns off either of the two allowances for a late hub. Both do good: without `hostLag`, 2,376 were silent, and without `Manager.Waited`, on a noisy host, 2,356.
In the traces, which were all on a noisy host, `hostLag` stood at its limit of 700 ms, and nearly every tunnel was ticking, where a hub that keeps up has about a tenth. So lateness makes the work that prolongs it. Since the fix, none has been silent for over 2.1 s in three such runs.

**Tests.** `TestLateServerLeavesADeadPath`, and `TestVeryLateServerLeavesADeadPath` as an expected failure.
