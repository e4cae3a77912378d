# An upgrade shrank a leg's window, and its queue dropped TCP

**Found by** a developer, a model, with seed 9202 of `audit-chaos`. A tester, a model too, had seen 56 packets lost as a relayed, striped sender was upgraded.

**How it showed.** A transfer of 8 Mbit/s, with a round trip of 560 ms and no bottleneck, had 135 segments dropped as `window_queue` just after its sender's upgrade.

**Cause,** from a build that logged each window. What was handed over was the smoothed rate. The leg was 0.9 s old, so that was still 0, and a window of 2.3 MB began again at 90 kB.
The rate takes several rounds to catch up, and is only a share of the flow's on each leg of a stripe.

**Fix.** The leg hands over what its window allows, if that is more.

**Wrong guesses.** That the relay or the stripe mattered. The first only made the round trip long, and the second had been switched off.

**Test.** `TestAYoungLegKeepsItsWindowThroughAnUpgrade`, in `internal/window`.
