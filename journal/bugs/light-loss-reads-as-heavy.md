# Loss of 1 or 2% was reported as "5% or more" under light traffic

**Found by** the `verify5` tester, a model. Script: `verify5-loss-alert-fires-under-5-percent`. Promise O29.

**How it showed.** With 8 Laneway peers and 20 pings a second to each, `lane_loss` was in 11 of 13 scrapes at 1% loss, and in all at 2%. With no loss it was in none. b7a7fb0 does the same.

**Cause.** A lane's figure covers about 0.2 s. At that rate one lost packet puts it over 5%, and any one peer's figure raises the problem.

**Fix.** A lane's own figure counts, in the problem and in the verdict, only if it stands for ten lost packets at the lane's rate. Otherwise the steady figure decides.
That alone would not do, as the median of five seconds reached 5% in about one reading of five. So each of its five shares now lasts until it holds 100 packets or 5 losses.

**Cost.** Light traffic must lose 15 packets, with no pause in the losses of about 7 s, before it has a figure. One lossy lane of a few Mbit/s, among clean ones, shows only in the steady figure of them all.
Nebula's figures cover 5 s, as before, so at a few packets a second one loss can still be 5% of them.

**Tests.** `TestOneLostPacketIsNoHeavyLoss` and `TestVerdictOnASlowTransferGoesByTheSteadyLoss` in `internal/doctor`, and `TestSteadyLossOfLightTrafficTellsHeavyFromLight` in `internal/lanes`.
