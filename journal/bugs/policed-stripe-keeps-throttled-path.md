# Behind a policer, a striped transfer stayed on a throttled path

**Found by** the `t2` tester, a model: `t2-policed-stripe-keeps-throttled-path`. No release has it.

**How it showed.** The one path in use fell from 100 to 2 Mbit/s, and the transfer stayed there for 9 to over 30 s, beside seven idle paths.

**Cause.** While all lanes are taken to share a policer, the scheduler rests. That verdict stood for up to two minutes, whatever the goodput did.

**Fix.** It ends after a second at under a quarter of the trial's goodput. In the script no pair now has 3 s under 10 Mbit/s.

**Cost.** A transfer that pauses for a second has a new trial.

**Test.** `TestABlindVerdictEndsWhenGoodputCollapses`.
