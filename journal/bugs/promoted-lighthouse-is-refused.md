# A host refused a lighthouse whose groups were set twice

> **Open: traffic stays down.** With the authority down, a starting host refuses a lighthouse on 0.2.0 if it missed the second of two changes to that one's groups within 5 minutes. Upgrade the lighthouses.

**Found by** a tester, a model. Script: `t-ops-promoted-lighthouse-is-refused`.

**How it showed.** A lighthouse's groups were set twice in 5 minutes, and a host was off for the second change. It started with no authority, refused the lighthouse, and stayed shut.

**Cause.** A host [refuses a certificate with other groups that began before a grant](demotion-misses-unrecorded-key.md), and the fleet backdates by 5 minutes. For any other peer the next policy ends that. Here only the refused peer had it.

**Fix.** The lighthouse's [directions](../fleet-directions.md) have its grant, signed. A host that is cut off asks for them, and accepts the groups of a later grant than its policy's.

**A first fix that was wrong.** It took every lighthouse's certificate to be backdated, which [let a demoted one keep a group](demoted-lighthouse-keeps-a-group.md).

**Not chosen.** Backdating less after a grant would cut a host off from peers with slow clocks, and would not help `cert sign`.

**Two gaps in that fix,** found by reading. One set of directions had every lighthouse's grant, and left all out from about ten on. And a host under a policy of 0.2.0 had no directions to show, so it did not ask.
Each lighthouse now has directions with its own grant alone, and a digest stands in for groups that would not fit. A host with none shows its policy's signed header.

A tester, a model, found a third (`t-fleet-promoted-lighthouse-refused-while-database-is-down`): an authority that answers 503, as with its database down, counted as one in reach. A host now asks then too.

**Cost.** The host waits about 5 s for the answer. Lighthouses' groups travel in clear, as they do in a handshake. A policy has about 400 bytes more for each lighthouse whose groups were set.

**Still open.** A lighthouse on 0.2.0 gives no directions, and its handshake has only the certificate. The host waits for the authority or another lighthouse. The same script shows it with `--old-lighthouse`.
Refusing the second command for 5 minutes would end it, but would hold up every operator who mends a slip, for a fault that also needs a host to be off and the authority to be down.

**Tests.** `TestAHostThatMissedALighthousesPromotionStillAdmitsIt`, `TestAHostAsksForDirectionsWhileTheAuthorityCanGiveNoPolicy`, `TestALighthousesDirectionsHaveItsGrantWhateverTheSize` and `TestAHostAsksEachLighthouseForItsOwnGrantUnderAnyPolicy`.
In `e2e`, `TestAHostThatMissedItsLighthousesPromotionStarts`, and `TestAHostThatMissedThePromotionOfAnOldLighthouseStarts` as an expected failure.
