# Why the chaos run failed with Nebula

Follows [the chaos check with no excuses](../strict-chaos.md), and amends [probes for Nebula](../nebula-probes.md).

## The problem

CI's chaos run failed one time in five, and about 6 runs of 73 did so on a pair with Nebula. Each record was read beside the daemons' logs. Later runs also
logged every test and probe with the monitor's state, which the product does not. There were six causes, two of them in the checker.

## A tunnel that only Nebula knew of

A silent Nebula is called at its other addresses. It takes up the new tunnel as it answers. If the way back from there was dead we never saw the reply, the old tunnel answered every test,
so the dial was called off, and all of Nebula's data went into the dead path until it healed (seed 805727216, every time).

| Option | Result |
|---|---|
| Finish the handshake on the old tunnel's proven path | Not built. After a pause of a hub with an unreachable second address, such as a container bridge's, every peer would rebuild its tunnel |
| Repeat the call from pool ports while the dial lingers, unless data came on the old tunnel after the last copy | Failed 2 runs of 4. A Nebula that wakes sends its backlog on the old tunnel first |
| The same, unless data came 150 ms or more after the old tunnel recovered | **Kept.** The gap was 6 to 7 s in 4 runs of 4, and is now the pause's 1.2 s in 10 of 12 and at most 1.8 |

It costs a needless handshake if the first call never arrived and Nebula has nothing to send. `TestNebulaLeavesATunnelWhoseReplyWasLost` has the case, with a real Nebula: the simulated one uses no unconfirmed tunnel.

## Retries lost in a full queue

TCP to Nebula lost its retries at 0.2, 0.6 and 1.5 s on a path with no fault (42876665). Between Laneway hosts [a tail is repeated](../full-queues.md) when a report shows loss. Nebula sends no reports, so now
each test takes one overdue tail with it, for 5 s after a test was lost. That needs no timer, and at most doubles the tests. A move for a link that has gone now resends tails too.

| 600 simulated faults under 16 transfers to Nebula | Stalls over 3 s | 90th percentile |
|---|---|---|
| Before | 13 | 1.7 s |
| Now | 0 | 1.05 s |

The copies made an overloaded server worse. These are the needless moves of its 100 clients, summed over 24 seeds.

| Copies | Moves |
|---|---|
| None | 100 |
| Always | 190 |
| Not while the way back is full | 167 |
| Not while most data comes inward | 146 |
| Not within 2 s of a queue of 50 ms, which already stood for an overloaded host (**kept**) | 71 |

The first version copied any tail, and most are a connection's last acknowledgement, which has arrived. Nebula 1.9.6 and older answer each duplicate with a recv_error, and
`TestNebulaPeerGetsOnePlainTunnel` rightly failed on that, 3 times in 40 on starved cores. Now only data that ended a silence of 400 ms is copied, since an answer would have replaced it. The stalls are the same.

Nothing helps TCP *from* Nebula in this way, and that is what still fails.

### An answer is better evidence than a lost test

A later run stalled for 57 s. After a partition TCP's timeout was 8 s, and it lost the data that followed a retry and then two lone retries, on paths with no fault. We infer a full 5 ms queue, which short tests pass.
By reading, nothing of ours drops such a retry: a flow that `Ingress` has forgotten counts as silent, and gets a tail.

Now any inbound packet of a connection marks its tail as answered. A tail that is still unanswered goes again when a test that left 100 ms after it has been answered. That replaces the rules above: the 5 s after
a lost test, and the exceptions for light and overloaded tunnels. An overloaded peer answers the test as late as the data. An inbound packet pays one atomic load, of a mask of the unanswered tails' ports.

In the simulation four transfers meet an outage of every path, and then others' bursts at a policer. These are the stalls over 8 s, of 1,200 transfers. The shorter outage leaves a retry young enough to be copied when it ends.

| Tails that are repeated | 3.5 s outage | 5.9 s outage |
|---|---|---|
| Before | 183 | 335 |
| Unanswered data that ended a silence | 0 | 257 |
| Unanswered data of a flow that resumed with data | 0 | 223 |
| The same after 200 ms | 0 | 209, but the 90th percentile of the 600 faults above is 1.2 s |
| Unanswered data of any post-idle flow, which has every new connection take the lock | 0 | 232 |
| That of a resumed flow, even within 2 s of a queue of 50 ms (**kept**) | 0 | 81 |

The median stall after the shorter outage went from 6.3 to 4.2 s, and no copy was a duplicate. The 600 faults have no stall over 3 s and a 90th percentile of 1.08 s, against 1 and 1.03 s.
The overloaded server's needless moves were 78 before and 83 now over 24 seeds, and 38 and 41 over 96 seeds in which it is Laneway that sends.
`TestTransfersToNebulaResumeAfterAnOutageBesideBursts` has the shorter outage, and fails for 1 seed of 600.

## Landing on a narrow path

A path at another address was validated by a test, which cannot be long. One tunnel took the same narrow path three times running (98967049). A long probe now goes first, and its answer draws the test, for one more round trip.
The test also waits for the run of short probes to be whole, or no longer needed. Before, it could draw Nebula to a path that was then not good enough to take, which barred every other
until the trial had run out. That fits the 3.1 s of seed 701949344, which has no trace. The return to the listen port sent only short probes, and led onto a narrow way there 14 times in 48 runs. Its last probe is now long. The way back still cannot be tried at full size.

## Others' queues passed for our own

One stay in ten on a lossy or quickly flapping way there lasted over 2 s. We guessed that tests were too few, and tried that first. The traces showed another cause: a steady megabit a second was taken to fill
the path, which excuses all loss. A rate was cleared of that only by a whole second with no queue, and others' bursts seldom left one. The simulation had no cross traffic, and showed it only once it had.

Each row has 200 seeds of each fault, on 20 Mbit/s paths beside others' bursts. The last column is 16 seeds of two BBR transfers that fill a healthy path for 30 s.

| | Kept over 3 s: flapping there; back; lossy there | 90th percentile, flapping there | Needless moves |
|---|---|---|---|
| Before | 23; 8; 2 | 3.45 s | 0 |
| 300 ms with no queue in the latest test clears a rate | 3; 0; 0 | 1.84 | 17 |
| And every lost test raises a suspicion, which deletes a rule | 0; 0; 0 | 1.50 | 17 |
| The same with half the threshold of a queue | 1; not run; 0 | 1.51 | 17 |
| The same with 450 ms, which outlasts BBR's ProbeRTT (**kept**) | 2; 0; 0 | 1.58 | 0 |

Without cross traffic, suspecting every lost test took the stays over 3 s from 9 to 4 of 300, and an overflowing hub heard 12,100 probes for 12,040. Dropping the rule that a gap in the counter explains a lost test gained nothing.
The cost is that a tunnel whose path others congest moves 0.56 times in 20 s, where it moved 0.41.

## Two errors of the checker

Both could only raise a false alarm, and both are in `lab/chaos/wire.go`.

- Nebula reorders the packets that it queued during its own handshake, which promise 2 leaves out. The checker saw only direct handshakes, so it blamed us for a relayed one (649098870; Nebula's log has 36 queued packets).
  A relayed reply now counts, but only for the sender that later uses its index.
- A relay frame's index was taken for a tunnel's, so a Nebula that was reached through the relay for 7 s had "two tunnels" (702379152). Frames now count only toward spraying.

## What is left

- TCP from Nebula that meets two faults within 1.5 s, or a fault and a full queue, loses three retries (646838186, 530230783).
- After an outage of 3.5 s TCP's timeout is 7 s, and one more loss costs all of it. Toward Nebula that now takes the loss of a tail and its three copies, or of its acknowledgement.
  Copies follow tests, so a tunnel with little other traffic may get only one, after a second, or none while its data stands in for tests.
- Some of what `allowKnownMisses` passes over is no fault of the tunnel. Nine of 31 reports of lasting loss were on a path that had only 40 ms more delay. We infer that the pair's own transfers overflowed its 5 ms queue.
