# An idle lane went on showing an old loss

**Found by** a tester (a model): `manual-loss-gauge-sticks`. Release b7a7fb0 has it too.

**How it showed.** Traffic ended during a loss of 20%. 70 s later `laneway_lane_loss_max_ratio` still read 0.2, and so hid any lesser loss to other peers.

**Cause.** A lane's loss fades when it is sampled, and an idle tunnel is not sampled.

**Fix.** The status leaves out a figure that is over 5 s old, as it does for the other direction. Path control is unchanged. No other fix was tried.

**Test.** `TestIdleLaneShowsNoOldLoss`.

## The loss came back with the next packet

The `vsmall` tester, a model, saw one ping bring the gauge back to 0.7 for 5 s, 10 s after a loss of 20% had ended (`vsmall-old-loss-returns-at-a-ping`).

**Cause.** No report covers a stream's last, lost datagrams until another follows them. They then counted as recent, beside that one alone.

**Fix.** Those that had already been counted as lost stay out of the recent share. Path control reads that share too.

**Test.** `TestAStreamsLastLossesDoNotReturnWithTheNextPacket`. An earlier simulated test of the tester's steps did not show it. This one makes sure that the last datagrams are lost, and sends a packet that gets no answer, and so draws a report.
The script depends on chance, and proves little: with a variant, it failed 2 runs of 22 before the fix, and none of 22 after.
