# Partly open: a Nebula's shorter packets hide a path that drops its longest

> **Open: traffic stays down.** A Nebula's long packets are lost on a narrow path if they are few among shorter ones. Lower `tun.mtu`.

**Found by** the test of [a relay's narrow hop](relay-stays-on-a-narrow-path.md), in the simulation only. Promises N7, B4.

**How it shows.** A Nebula sends one flow of 1,000-byte datagrams and one of full size, to us or through our relay. Its path drops only the second, which does not resume.

**Cause.** Nothing can make Nebula send a long probe, since a long test crashes 1.10 and older. So `compat` took its path for narrow when its counter had gaps and nothing of 900 bytes or more arrived.
The first flow keeps arriving. The gaps then raise only a suspicion of loss, which short tests clear.

**Fixed for a sound path that narrows under both flows.** If loss begins within a second of the last full-size datagram, after 10 s with none, only a full-size one clears the path.
With half the paths narrow, a transfer beside such a stream stayed stalled for all 18 s in 5 of 60 simulated runs, and in 31 before. Without the stream it is 4.

**Cost.** A comparison and an atomic add for each batch from Nebula that has a long datagram. With 2% loss on every path and transfers that end beside the stream, a tunnel moved 5 times in 18 minutes, and twice before.
Loss on every path that begins just as a transfer ends causes 2 to 4 moves, with no loss of their own (`vnarrow-false-narrow-on-light-loss`, by a tester, a model). The fix is kept, as a stall with no end is worse.
`TestLossThatBeginsAsATransferEndsMovesNothing` is an expected failure.

**Fixed for a path that was narrow before the full-size flow began, or had just lost data.** The first had been left as it looks the same as a policer or a full socket, which also drop data and spare tests.
But those pass some datagrams of the full MTU. So many gaps, with no test lost, now count if nothing as long as our MTU or Nebula's default arrives. They must follow 10 s with none, or last for two readings.
By arithmetic, one reading alone would move a stream that loses 2% about once a minute. Only a longer datagram than before then clears the path.

**Cost.** A policer that meets a stream of 900 to 1,270 bytes now causes moves, up to 30 s apart, as it did for shorter streams.

**Open** if the long datagrams are so few that their loss could be chance. A transfer's retries could still be told by their doubling gaps, but only after 6 s or so. That was not built.

**Tests.** `TestNebulaLeavesAPathThatNarrowsBesideShorterPackets`, `TestNebulaLeavesAPathThatWasNarrowBeforeItsTransferBegan`, `TestNebulaLeavesAPathThatNarrowsSoonAfterALoss`,
`TestRelayedPairLeavesAFaultyPathToItsRelay/narrow_for_frames` and `TestTransfersThatEndBesideALossyStreamMoveNothing`. `TestNebulaLeavesANarrowPathThatDropsFewOfItsDatagrams` is an expected failure.

## A regression of that fix: plain loss passed for a narrow path

**Found by** CI: `TestNebulaPeerIsLedOffALossyPath`, seed 202953846. A stream of 1,200 bytes lost 10%, and the tunnel moved for "the path lost long packets". Such a move does not check the new path for loss.

**Cause.** "No test lost" was judged on the dozen or so tests of two readings, which a loss of 10% spares one time in four. The simulation met it in 40 seeds of 40, with ten faults each.

**Fix** (`vetting` in `compat/counters.go`). The verdict waits for 110 tests, 3 ms apart, or for 600 ms. One lost test drops the evidence. None of 200 seeds now fails.
A first version left narrow paths no more, as `narrowBack` knows its verdict by two times being equal, and the verdict now came later.

**Cost.** Up to 110 tests when a stream of 900 to 1,270 bytes suddenly has gaps, and a verdict up to 0.3 s later. Beyond a round trip of 30 ms fewer tests fit, so the reason can still be wrong.

**Test.** `TestPlainLossOfAShorterStreamIsNotTakenForANarrowPath`.
