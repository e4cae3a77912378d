# Partly open: withdrawing a healthy next hop lost 80 ms

**Found by** the `vhost2` tester, a model: `vhost2-withdrawn-hop-loses`. Promise C4. It came with [the search by next hops](next-hops-are-left-to-the-kernel.md).

**How it showed.** One hop of an unnumbered host had died once, and had long been back. Withdrawing the other lost 142 to 170 datagrams to a Laneway peer.

**Cause.** The failover held the lanes to a link, and nothing let them go. Where a held link has no route, IPv4 takes the peer to be on that wire, and reports no error.

**Fix.** While data moves, a held lane's ports are tried by the kernel's hop every 2 s, unless that path is held down. The lane returns once it has answered 110 probes in a row. The script now loses nothing.

**Cost.** Two probes each time, while the kernel's hop is dead. Lanes also return to a hop that is not quite sound, as a new tunnel would take it. Of 64,000 datagrams in 40 s,
one that came back with 2% loss cost 644, and one that flapped every 3 s cost 222, where neither had cost any. One that lost 5%, 20% or long packets was not returned to. Each was one run.

**Rejected.**
- A surcharge for a held path, as a backup has. Lanes could then not take one beside a base that works.
- Looking at the routes at the first event, and not 200 ms later. That would only shorten the loss, and would stop traffic between a `route delete` and the `route add` that follows.

**Still open.** A path that is held when its route goes loses as before. So it is while the kernel's hop is dead, and always on a host with several numbered links, which lost 90 ms to a Laneway and 200 ms to a Nebula in three runs each.
No fix is possible short of a look-up with each send, as the kernel announces a change only after making it. Raising the route's metric first leaves the link a route, and lost nothing.

**Tests.** `TestWithdrawingANextHopLosesNothingOnceTheOtherHasMended` failed before, as the lanes never returned. `TestWithdrawingTheNextHopOfAHeldPathLosesNothing` is an expected failure.
