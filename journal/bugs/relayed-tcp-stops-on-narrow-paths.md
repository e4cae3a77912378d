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

The seed now has no stall, in 7 runs of 7.

**A wrong guess.** The second row was taken for the cause, but this seed has no Laneway hop.

**Caught before landing.** With spares proved at the hop's own size again, the scheduler moved the base to a quicker path that dropped frames. It now leaves such a base alone: `TestBusyHopKeepsItsFramesOffQuickerNarrowPaths`.

**It broke the leaving of a lossy path**, where frames fit none: the lost probes counted as the usual loss toward that peer. They now have a record of their own: `TestHopLeavesALossyPathThoughItsFramesFitNone`.

**The `vnarrow` tester, a model, found three more.** `TestHopLeavesANarrowPathWhateverElseItCarries` has the first two.

| How it showed | Cause | Fix |
|---|---|---|
| A hop with full-size packets of its own stayed on a narrow path | Their reports put the frames' check off | It has its own clock |
| So did one that had ever carried a frame which fits no path | Only that length was probed | A second check uses the most that has passed |
| At 380 ms, a failover onto a narrow path took 3.3 to 3.9 s | The check began late | It begins with the move: 2.8 s |

**Cost.** Where frames fit no path, a hop probes eight others in each round, and slows to one round in 30 s. A false verdict on Nebula's way back lasts longer:
with a short stream, transfers that end and 2% loss on every path, a tunnel moved 56 times in 18 minutes, and 49 before. At 10% it was 124 and 96.

**What is left.** Each of a Nebula's retries tries one way back, so with half the paths narrow [its TCP can still stall](tcp-stalls-with-nebula.md): for over 10 s in 8 of 60 simulated runs, as before, and for all 18 s in 4, where it was 8.
A Nebula behind a NAT has [only one path open](nebula-in-a-nat-has-one-path.md), and stays on it if it is narrow.

## What else those eight seeds showed

| Seed | Complaint | Evidence | Cause |
|---|---|---|---|
| 214451 | Loss with no drop, as paths gain 100 ms | Three hosts repeat it, only with 0.1.0 as sender or relay | [0.1.0](first-release-loses-on-a-slower-path.md) |
| 214451 | Reordering toward a relayed Nebula | The sender's hop left a slow path. Three hosts reorder 3 times of 3 with a 0.1.0 relay, and never with this build | [0.1.0's relay](first-release-relay-reorders.md) |
| Most | Reordering from a Nebula that has just made a tunnel | One that the checker did not excuse, in 746799: Nebula logged 44 cached packets, and 45 frames left it together, after later ones had taken a crossed tunnel | Nebula's own handshake queue |
| 515939 | A Nebula behind a NAT is cut off for 20 s | It sent only on its dead paths | [It has one path](nebula-in-a-nat-has-one-path.md) |
| 515939 | A restarted 0.1.0 waits 4.2 s | Its first handshake took that long, with seven paths dead | [First contact](callers-and-slow-hubs.md) |
| 746799 | A Nebula waits 6 s after its relay is back | Behind its random-port NAT it cannot be called. It logged that it had no tunnel to the relay, and did not call for 14 s | [A stranded Nebula](relayed-nebula-is-stranded.md), whose 0.1.0 relay had stopped |
| 852795 | A connection from Nebula opens after 5 s | Five SYNs, a second apart, were lost while seven paths flapped with that period | [TCP with Nebula](tcp-stalls-with-nebula.md) |
| 1000586 | Flows with Nebula stall for 4 to 7 s, with seven paths narrow | One tunnel tried three ways back in the fault's 6 s | The same: each try needs Nebula's data |
| 1000586 | Relayed TCP between Laneway hosts stalls for 3.0 to 3.3 s | With five paths 100 ms longer the pair was fitted in 1.9 s, just after TCP's third retry | [A sealed tail cannot be sliced](tcp-waits-for-its-timer.md) |
| 1000586 | A restarted relayed host waits 3 to 3.7 s | Six paths stalled for 2 s of that, and the pair met 0.7 s after | The fault itself |
| 1000586 | A 0.1.0 host keeps two tunnels to its Nebula relay | Their handshakes crossed | Only 0.1.0 showed it. It was not traced further |
| 314481 | UDP to a 0.1.0 host stalled for 5.2 s, in one run before these fixes | No record was kept, and 7 runs since did not show it | Not traced |
