# Early data was delivered late if Nebula had gone back to its old tunnel

**Found by** the `wrelays3` tester, a model: `wrelays3-early-data-comes-seconds-late`. Promises B2 and N4.

**How it showed.** A Laneway renewed while the replies of a Nebula 1.11.1 with a lower address were dropped for 2 s. At 100 datagrams a second, 53 to 84 were delivered out of order, in 3 runs of 5.
With 12 Nebulas it was 1,166, against 52 with b7a7fb0, so [keeping early data longer](early-data-is-swept.md) had turned loss into reordering.

**Cause.** What comes before a reply is read is kept, and opened as if it had just arrived. A tunnel's first data takes the top rank, though the old tunnel has since delivered later data.

**The second fix.** Data on the peer's primary over 250 ms after the first kept datagram shows that Nebula has gone back. All that was kept before that data is then dropped as `late`.
In three runs with those 12 Nebulas none was out of order, and 827 to 1,196 were lost, where b7a7fb0 lost 1,356.

**A first fix** judged each kept datagram alone, and so still delivered the last 250 ms of them. Two runs had 5 and 2 out of order.

**That left** a return within 250 ms of the first kept datagram, which [still reordered](closed-tunnel-takes-the-top-rank.md). So [did data that was kept across an upgrade](upgrade-reorders-early-data.md).
Also by reading, a host that is 250 ms further behind on the old tunnel's socket than on the new one's drops early data that it could have delivered.

**A regression,** found by the `clients4` tester, a model (`clients4-frames-drop-early-data`). Nebula's relay frames stay on the old tunnel until their entries move, and passed for a return.
So a relay or a relayed host lost all of that Nebula's early data, if it read the reply over 250 ms late. Only the tunnel's own data now counts: `TestEarlyDataOutlivesTheOldTunnelsRelayFrames`.
With a 1.10.3 as our relay the script still lost up to 0.24 s in 6 fleets of 12, where b7a7fb0 lost up to 0.74 s in 10.
`TestRenewalWithASlowReplyLosesNothingOfANebulaRelaysOwnData` lost 3 to 66 datagrams at 100 a second, all as `late`, in 3 runs of 5. A trace showed that the relay really had gone back, before its reply was read.

**Fix.** The old tunnel's later data [waits behind the early data](../nebula-tunnel-order.md), for up to 1 s, and both are delivered in the order of arrival. Only after that is the early data dropped. The 250 ms are gone.
That test then lost nothing in 6 runs of 6.

**Cost.** Real stragglers that come after the early data now wait too, and are dropped if their flow has moved on, as after any change of tunnel. They used to be delivered, on the guess that also reordered a return.

**Tests.** `TestOldTunnelsLaterDataWaitsBehindEarlyData` and `TestEarlyDataOfATunnelThatNebulaHasLeftIsNotDelivered`, in `internal/plane`.

**A lead.** `wrelays3-renewal-among-dead-paths-reorders` had 96 to 583 datagrams from a relayed Nebula out of order, in 4 runs of 53. After these fixes it failed 5 runs of 40, each with exactly 100.
That is the size of Nebula's own queue for a handshake, which it seals behind newer packets. The counters were not compared.
