# Good fragments from a Nebula with two threads were dropped as late

> **Open: packets are reordered or lost.** From a Nebula, on a path that begins to reorder, a fragment whose first was lost can leave the device late. No program receives it.

**Found by** CI, which refused a submission for it: `TestFirewallDifferential`, seed 502052821. It had passed every full run before.

**How it showed.** Two later fragments never left the device, and a third never reached the firewall. With five copies on five cores, 11 runs of 30 failed.

**Cause.** A regression, from the rule that drops a late fragment whose first is unknown. "Late" meant that the tunnel had passed a higher counter.
But a Nebula's threads share one counter, and pass each other on a network that keeps order. Whole packets survive that, as they are judged by their own flow.

**Fix.** A Nebula's fragment is dropped only with a sign that the network delayed it. It came by another path than the latest data, or on a replaced tunnel, or the tunnel has had to drop a packet for its flow's order.
The converse rule, which drops what such a fragment has passed, had the same mistake, and would have dropped whole packets of any flow. It asks for the same sign.

With six copies on five cores, beside a full CI run, 60 runs of 60 then passed.

**Not taken.**
- A limit on how late it may be. A starved thread is later than any limit.
- To judge it by all flows between its two addresses. Those are on several threads too.
- To hold it until its first comes. That may have gone by another gateway, and then never does.
- To drop it if a counter just below is still missing, as for a Laneway. A slower thread and Nebula's tests to dead addresses leave such gaps too, and a fragment whose first went by another gateway is of use.
  That would lose whole datagrams, to keep order for fragments that no program receives. This was only reasoned.

**What is left.** Suppose that a path reorders for the first time, delays only a later fragment, and has lost its first. That looks the same on the wire as a slow thread, so it leaves the device late. The same goes for one that comes early.
A Nebula's data now [waits 2 ms at a first gap](veth-reorders-beside-rps.md), so it must be later than that. No program receives it, since its datagram is never whole. The older test had just this case, which is now an expected failure.

**Tests.** In `internal/plane`: `TestAFragmentThatAnotherOfNebulasThreadsPassesIsDelivered`, `TestANebulasLateFragmentIsDroppedThoughItsFirstIsUnknown`, and `TestAPathsFirstReorderingDeliversNoFragmentLate` for what is left.
