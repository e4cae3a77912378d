# An idle lane went on showing an old loss

**Found by** a tester (a model): `manual-loss-gauge-sticks`. Release b7a7fb0 has it too.

**How it showed.** Traffic ended during a loss of 20%. 70 s later `laneway_lane_loss_max_ratio` still read 0.2, and so hid any lesser loss to other peers.

**Cause.** A lane's loss fades when it is sampled, and an idle tunnel is not sampled.

**Fix.** The status leaves out a figure that is over 5 s old, as it does for the other direction. Path control is unchanged. No other fix was tried.

**Test.** `TestIdleLaneShowsNoOldLoss`.

**Still open.** The `vsmall` tester, a model, saw one ping bring the gauge back to 0.7 for 5 s, 10 s after a loss of 20% had ended, in 3 runs of 9 (`vsmall-old-loss-returns-at-a-ping`). By reading, the stream's last losses are booked after the pause, against a faded count. No fix was tried. A simulated test of the same steps did not show it, so it has no expected failure yet.
