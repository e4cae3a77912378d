# A gateway that had gone deaf was never left

**Found by** the `record2` tester, a model: `record2-deaf-gateway-never-left`. No release has it.

**How it showed.** One of a route's two gateways stopped receiving, but could still send. Its flows were lost for all 300 s watched. b7a7fb0 took 10.6 s, and Nebula 18.6 s.

**Cause.** A receiver whose stream stops now tests its sender every second, in case a NAT has forgotten it. The sender took each test for a sign that the tunnel worked.

**Fix.** Once a search has failed, such a test no longer counts. The script stalls for 11.6 s. Counting nothing but a test's reply was rejected: that would cut off a peer whose data still arrives.

**Tests.** `TestTunnelToAReceiverThatHasGoneDeafEnds` and `TestDeafPeerKeepsItsTunnelWhileItSendsData`, in `internal/sim`.
