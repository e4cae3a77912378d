# An overloaded hub's sound paths passed for dead or narrow

**Found by** a model, which ran `TestOverloadedServerIsNoFault` on 30 seeds. Seed 29 failed.

**How it shows.** All of a hub's datagrams wait in one full queue. Its 60 peers counted two failovers or handshakes in 8 s, where one is allowed.
The log has a path that is called dead, several moves for lost long packets, and tunnels that narrow to 600 bytes.

**Causes.** A full queue takes the start of a burst and drops the rest.

1. The search for a path's width sent its sizes from the shortest up. So the queue dropped just the long ones, and a test that takes loss to be blind to order found that conclusive. 600 bytes is the second size.
2. Four full-size probes that were lost in a row moved a lane to any path that passed one, and four small ones in one burst confirmed a path as dead.

**Fixes.** The longest sizes leave first. While the base's round trip is 100 ms above its least, a path that seems narrow is left only for one that answers a run with no loss, as was the rule toward Nebula, and a path that has been left is probed one datagram at a time.

| In each run, on average | Directions narrowed, of 120 | Needless moves | Handshakes and failovers |
|---|---|---|---|
| Before, 20 seeds | 3.2 | 4.6 | 1.0 |
| The first fix, 20 seeds | 0 | 4.8 | 0.6 |
| Both, 30 seeds | 0 | 0.3 | 0.3 |

No path was called dead in the last row. What it counts is the hub's call to its lighthouse, whose answers the queue had dropped. A few lanes still leave a path that has been silent for 700 ms.

**Tests.** `TestOverloadedServerIsNeverAFault`, and `TestOverloadedServerIsNoFault`, which now also forbids a narrowed tunnel. Both failed before.

## The second fix kept a path that was narrow

**Found by** a tester, which is a model, before any release: `v-core-longer-trip-keeps-a-narrow-path`.

**How it showed.** All round trips rose from 80 to 200 ms, all paths began to lose 10%, and the one in use turned narrow. No long packet arrived for up to 13 s, against 2 s before.

**Cause.** The least round trip never ages, so a longer route passed for a full queue. A spare then had to answer 36 or 48 probes in a row, which at that loss hardly any does.

**Fix.** The run is asked only in a search's first three rounds. The script then gave 2.0, 2.2 and 3.2 s, so a miss of 3 s is still possible at that loss. The table above was not measured again.

**Test.** `TestANarrowPathIsLeftThoughAllHaveBecomeLongerAndLossy` in `internal/lanes`.

## What that left

The simulation showed the miss too, and a trace of the slow seeds gave two causes.

1. Another lane's path failed meanwhile, which began the search again, and with it the three rounds. They now count from when a path was first in trouble.
2. The narrow path was called lossy first. It was then sent no more long probes, and for its hold-down of 2 s could be left only for a path with no loss, of which there was none.
   A lossy path whose last long probe was lost is now sent more, and is called narrow on the usual evidence.

| 600 seeds | Over 3 s | Longest |
|---|---|---|
| Before | 8 | 5.7 s |
| The first fix | 3 | 5.0 s |
| Both | 0 | 2.7 s |

The tester's script was not kept, so this was not run again on real daemons.

**Test.** `TestANarrowPathIsLeftWhateverElseFails` has four of the eight seeds.
