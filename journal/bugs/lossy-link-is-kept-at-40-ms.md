# Open: full-size UDP stays on a lossy link at a round trip of 40 ms

> **Open: flows take over 3 s to resume.** With full-size UDP at a round trip of 40 ms or more, two Laneways can stay on a lossy link beside a sound backup. Take it down.

**Found by** a tester, a model: `v-last-lossy-link-kept-at-40-ms`. 0.2.0 has it too.

**How it shows.** Two Laneways send 400 datagrams of 1400 bytes a second each way. One's first link loses 30% both ways, beside a sound backup of the same MTU. Neither moved in 28 s, in 3 runs of 3. Datagrams of 200 bytes move at once, as they do at 16 ms or with a Nebula peer.

**Cause, in part.** `onLossyLink` (`lanes/uplinks.go`) excuses the loss while any lane's `RTT.Queued` is true. In the simulation, with no rate limit and so no queue, that held at most steps once the loss had begun, and never before. Why loss lengthens the round trip's samples, and why size matters, was not traced. Reports that come late, after lost ones, are a guess.

**Experiment, not applied.** With `RTT.Queued` left out of that test, both ways moved within 2 s in 2 runs of 2 of the tester's script. That is no cure, as [a full link would pass for lossy](full-link-passes-for-lossy.md). A cure must tell a queue by samples that loss does not lengthen.

**Wrong guess.** That the probes' budget holds the proofs back. With proofs free of it, one run never moved and the other took over 6 s.

**Test.** `TestFullSizeUDPLeavesALossyLinkAtALongRoundTrip` in `e2e`, an expected failure. The simulation's backup only receives, so it cannot show this faithfully: it stays only if the backup's answers are lost too.
