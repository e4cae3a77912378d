# A Nebula's renewal by version 1 cut IPv6 to it for 5 s

**Found by** the `clients3` tester, a model. Script: `clients3-v1-renewal-cuts-ipv6`. Promises N1, C4, O13.

**How it showed.** A Nebula with both certificate versions reloaded a renewed pair, and 5 s of traffic to its IPv6 address was lost, at 4 renewals of 5.

**Cause.** It renews by version 1, which has no IPv6 address. That tunnel replaced the other, and version 2 was asked for only at the next check. A Laneway lighthouse forgot the address meanwhile, so calls to it timed out.

**Fix.** A peer that so drops an address is called by version 2 at once. Packets for the address wait for that handshake. The script loses nothing, and its longest delay is 0.08 s.

**Not chosen.** Keeping the old tunnel for that address, as Nebula does. A peer would have two primaries, and the order guard ranks one tunnel above the other.

**Test.** `TestPeerThatRenewsByVersionOneIsCalledByTwoAtOnce`, in `internal/sim`.
