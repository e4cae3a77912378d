# A mended link was slow to be taken again

**Found by** the `vlinks3` tester, a model: `vlinks3-mended-link-waits-30-s`. The model that mended it met the second case. Promise H3.

**How it showed.** After an outage of 35 s, two Laneways stayed on the backup for 25 s more. A tunnel with Nebula took 10 s after a short one. Nothing was lost.

**Cause.** When the primary path moves, its old pair of addresses is forgotten. It came back as one that had never answered, whose trials slow to one in 30 s.
Toward Nebula, 24 probes were each a timeout apart, and the first had stretched that by waiting for ARP.

**Fix.** The pair that the primary path last left is tried every 2 s. Toward Nebula, a probe that has been answered is followed 50 ms after it left.

**Failed attempt.** Starting the estimate afresh when its mean was far above a sample. It was the variation that had grown.

**A renewal forgot that pair.** Trying every pair each 2 s was rejected, as its far address may be a stranger's. Now any pair that has answered in the [peer's record](../peer-records.md) is, and the list of pairs below is gone.
`TestTheLinkThatWasLeftBeforeARenewalIsStillTriedOften` failed before. After an upgrade or a restart during the outage the pair has never answered, and waits up to 30 s, as the manual says.

At first only one pair was remembered, so the first link also waited if the second had died since. The `wlinks3` tester, a model, saw 15 to 28 s (`wlinks3-mended-link-of-three-waits`), and release b7a7fb0 has it too.
The last eight are now remembered. `TestTheFirstOfTwoLinksThatWereLeftIsStillTriedOften` (e2e) shows it.

**Tests.** `TestTheLinkThatATunnelHasLeftIsStillTriedOften` (e2e) and `TestOneDelayedProbeDoesNotSlowTheReturn` (package compat). Both failed before.
