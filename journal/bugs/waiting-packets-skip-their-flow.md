# Packets that waited for a handshake passed the rate cap, and could be overtaken

**Found by** two testers, both models. Scripts: `packets-waiting-packets-pass-a-cap`, and part (a) of `ledger-dual-stack-first-contact-loses`. Promises H12 and C4.

**How it showed.** Under a cap of 1 Mbit/s, 5.8 MB left at once when the tunnel came up. And when both of a peer's addresses were called together,
14 and 7 of 132 first contacts lost what had waited, as `late`.

**Cause.** The waiting packets were sent outside their flows. No cap saw them, and the flow did not know of the first tunnel, so it moved to the second with no marker.

**Fix.** Each waiting packet remembers its queue, and is admitted there again. The hard part was order. The old code sent the last few under the
directory's lock, but a queue's lock comes before that one. So the tunnel is published first, and a queue that still has packets waiting does not see it.
Each queue is then drained once under its own lock, and adds no more.

**A regression,** found by the `verify2` tester, a model (`verify2-waiting-packets-requeue-behind-a-cap`): under a busy cap, a close reordered a flow by hundreds of places.
Packets that left the cap while there was no tunnel went to the wait list, and from there to the back of their flow's backlog. A flow's pacer would do the same.
Such packets are dropped as `no_tunnel`, and what has waited passes the pacer. `TestOrderHoldsUnderACapWhenATunnelIsMadeAgain` shows it.

**Rejected.** Draining until the list is empty and only then publishing, which a flood would keep from ending. Locking all queues, which deadlocks with workers that hold several.

**Tests.** `TestPacketsThatWaitedForATunnelKeepToACap` and `TestPacketsThatWaitedAreNotOvertakenOnASecondTunnel`, in `internal/plane`.
