# A host refused a lighthouse whose groups were set twice

**Found by** a tester, a model. Script: `t-ops-promoted-lighthouse-is-refused`.

**How it showed.** A lighthouse's groups were set twice in 5 minutes, and a host was off for the second change. It started with no authority, refused the lighthouse, and stayed shut.

**Cause.** A host [refuses a certificate with other groups that began before a grant](demotion-misses-unrecorded-key.md), and the fleet backdates by 5 minutes. For any other peer the next policy ends that. Here only the refused peer had it.

**Fix.** The lighthouse's [directions](../fleet-directions.md) have its grant, signed. A host that is cut off asks for them, and accepts the groups of a later grant than its policy's.

**A first fix that was wrong.** It took every lighthouse's certificate to be backdated, which [let a demoted one keep a group](demoted-lighthouse-keeps-a-group.md).

**Not chosen.** Backdating less after a grant would cut a host off from peers with slow clocks, and would not help `cert sign`.

**Cost.** The host waits about 5 s for the answer. Lighthouses' groups travel in clear, as they do in a handshake. If the grants do not fit a datagram (about ten lighthouses with set groups), or the host's policy is 0.2.0's, it waits for the authority or another lighthouse.

**Test.** `TestAHostThatMissedALighthousesPromotionStillAdmitsIt`.
