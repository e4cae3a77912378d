# Loss of 1 or 2% is reported as "5% or more" under light traffic (open)

**Found by** the `verify5` tester, a model. Script: `verify5-loss-alert-fires-under-5-percent`. Promise O29.

**How it showed.** With 8 Laneway peers and 20 pings a second to each, `lane_loss` was in 11 of 13 scrapes at 1% loss, and in all at 2%. With no loss it was in none. b7a7fb0 does the same.

**Cause.** A lane's figure covers about 0.2 s. At that rate one lost packet puts it over 5%, and any one peer's figure raises the problem.

**Not fixed, and not tried.** The median of five seconds would not do in its place: at 20 packets a second and 2%, it reaches 5% in about one reading of five.
The figure needs a least number of packets behind it, which the status does not carry.

**Test.** `TestOneLostPacketIsNoHeavyLoss` in `internal/doctor`, as an expected failure.
