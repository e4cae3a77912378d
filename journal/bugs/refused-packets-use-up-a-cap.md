# Packets that the firewall refused took their share of a rate cap

**Found by** the `record4` tester, a model. Script: `record4-refused-packets-use-up-a-cap`. Promises H12 and O34.

**How it showed.** Under a cap of 2 Mbit/s, a flow of 1.1 lost 62% beside four that `firewall.outbound` refused, while 0.4 Mbit/s left the host.

**Cause.** A packet spent the cap's time as it left the queue, and met the firewall afterwards.

**Fix.** It spends that time once nothing else can drop it. The flow then lost nothing, and each refused packet was counted as `out_no_rule`.

**A second fix.** While allowed flows filled the cap, refused packets still waited in it, and many of 2,000 were counted as `rate_cap`. The firewall is now asked before the queue too, and none is.
That had been rejected, as a check changes its table and would be made twice. But a second check changes nothing that a retransmission would not, and for a known flow it is one look-up with no lock, beside a copy of the packet.

**Not chosen.** A read-only check of what the cap drops. It would be a second copy of the firewall's logic, and refused packets would still take room.

**Tests.** `TestRefusedPacketsTakeNoShareOfACap` and `TestRefusedPacketsAreCountedAsSuchUnderAFullCap`, in `internal/plane`.
