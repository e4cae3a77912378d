# Packets that the firewall refused took their share of a rate cap

**Found by** the `record4` tester, a model. Script: `record4-refused-packets-use-up-a-cap`. Promises H12 and O34.

**How it showed.** Under a cap of 2 Mbit/s, a flow of 1.1 lost 62% beside four that `firewall.outbound` refused, while 0.4 Mbit/s left the host.

**Cause.** A packet spent the cap's time as it left the queue, and met the firewall afterwards.

**Fix.** It spends that time once nothing else can drop it. The flow then lost nothing, and each refused packet was counted as `out_no_rule`.

**Not chosen.** Asking the firewall before the queue too. A check changes its table, and would be made twice for each packet.

**Left.** While allowed flows fill the cap, refused packets still wait in it, and some are counted as `rate_cap`. `TestRefusedPacketsAreCountedAsSuchUnderAFullCap` expects that failure: 665 of 2,000.

**Test.** `TestRefusedPacketsTakeNoShareOfACap`, in `internal/plane`.
