# A relayed pair's TCP stopped while half the paths were very narrow

**Found by** `record-chaos --seed 314481`, the script of the `record` tester, a model. Promises B4, D5, C13.

**How it showed.** Four paths of eight carried only 576 bytes for 18 s. TCP between two Laneway hosts behind NATs, with a Nebula for their relay, stalled for 27 s. It did so in all four runs, one of them with b7a7fb0.

Simulating that fault with three widths, five loads, NATs or none, and Nebula in each role showed four causes. The tests are in `internal/sim`.

| Cause | Fix | Test |
|---|---|---|
| The pair's search for the width ended at 512 bytes, which in a frame is 604 | Through a relay it ends at 480 | `TestRelayedPairFitsTheNarrowestNetwork` |
| Into a NAT, no spare answers at once. So a Laneway hop fitted its own packets to the narrow path and stayed, though frames cannot be sliced | The base is probed at the frames' length whatever the hop's own size. After five losses in a row it moves to a path that passes one, and has the peer open more | `TestHopIntoANATLeavesANarrowPath` |
| Nothing shows a way back from Nebula to be wide but its data. The suspicion that a move carries over lapsed in 2 s, before TCP's later retries | It lasts until a long datagram comes, or for 30 s from the last | `TestNebulasRetriesLeaveOneNarrowPathAfterAnother` |
| That search tries one path a round, and gave up after three | It has all six rounds | `TestNarrowWayBackIsLeftThoughTheFirstSparesAreDead` |

The seed now has no stall, in 3 runs of 3.

**A wrong guess.** The second row was taken for the cause, but this seed has no Laneway hop.

**Caught before landing.** With spares proved at the hop's own size again, the scheduler moved the base to a quicker path that dropped frames. It now leaves such a base alone: `TestBusyHopKeepsItsFramesOffQuickerNarrowPaths`.

**It broke the leaving of a lossy path**, where frames fit none: the lost probes counted as the usual loss toward that peer. They now have a record of their own: `TestHopLeavesALossyPathThoughItsFramesFitNone`.

**Cost.** Where frames fit no path, a hop probes eight others in each round, and slows to one round in 30 s. A false verdict on Nebula's way back lasts longer:
with a short stream, transfers that end and 2% loss on every path, a tunnel moved 56 times in 18 minutes, and 49 before. At 10% it was 124 and 96.

**What is left.** Each of a Nebula's retries tries one way back, so with half the paths narrow [its TCP can still stall](tcp-stalls-with-nebula.md): for over 10 s in 8 of 60 simulated runs, as before, and for all 18 s in 4, where it was 8.
A Nebula behind a NAT has [only one path open](nebula-in-a-nat-has-one-path.md), and stays on it if it is narrow.
