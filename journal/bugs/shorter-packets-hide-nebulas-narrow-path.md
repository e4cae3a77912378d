# Open: a Nebula's shorter packets hide a path that drops its longest

**Found by** the test of [a relay's narrow hop](relay-stays-on-a-narrow-path.md), in the simulation only. Promises N7, B4.

**How it shows.** A Nebula sends one flow of 1,000-byte datagrams and one of full size, to us or through our relay. Its path drops only the second, which does not resume.

**Cause.** Nothing can make Nebula send a long probe, since a long test crashes 1.10 and older. So `compat` took its path for narrow when its counter had gaps and nothing of 900 bytes or more arrived.
The first flow keeps arriving. The gaps then raise only a suspicion of loss, which short tests clear.

**Fixed for a sound path that narrows under both flows.** If loss begins within a second of the last full-size datagram, after 10 s with none, only a full-size one clears the path.
With half the paths narrow, a transfer beside such a stream stayed stalled for all 18 s in 5 of 60 simulated runs, and in 31 before. Without the stream it is 4.

**Cost.** A comparison and an atomic add for each batch from Nebula that has a long datagram. With 2% loss on every path and transfers that end beside the stream, a tunnel moved 5 times in 18 minutes, and twice before.
Loss on every path that begins just as a transfer ends causes 2 to 4 moves, with no loss of their own (`vnarrow-false-narrow-on-light-loss`, by a tester, a model). The fix is kept, as a stall with no end is worse.
`TestLossThatBeginsAsATransferEndsMovesNothing` is an expected failure.

**Open** if the path was narrow before the full-size flow began, or had lost data in the 10 s before it narrowed.
The first looks the same as a policer or a full socket, which also drop data and spare tests. The second looks the same as a transfer that ends beside a lossy stream, which for shorter streams causes 56 needless moves in those 18 minutes.

**Tests.** `TestNebulaLeavesAPathThatNarrowsBesideShorterPackets` and `TestTransfersThatEndBesideALossyStreamMoveNothing`.
`TestRelayedPairLeavesAFaultyPathToItsRelay/narrow_for_frames`, where the sender is a Nebula, is an expected failure for the first open case.
