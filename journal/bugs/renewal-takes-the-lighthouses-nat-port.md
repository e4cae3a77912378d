# A renewal took the port that a NAT had given the lighthouse

**Found by** the `vloss4` tester, a model. Script: `vloss4-renewal-takes-lighthouses-nat-port`. Promises C4, B4 and O13. Release b7a7fb0 has it too.

**How it showed.** One of two Laneways was behind a random-port NAT. The path from its listen port was dead, and had been left. The public host renewed, lost all that it sent for 10.3 s, and did so again 16 s later.

**Cause.** Only a reply from a pool port got through. The caller then took the first port that it had tried at that address. That was the lighthouse's whenever it was the lower, and the NAT lets nobody else in there.

**Fix.** Such a renewal keeps the old tunnel's port. The script then lost nothing in five runs, among them one with the other host renewing and one with a b7a7fb0 peer.

**Not chosen.** Keeping the reply's source, which a filter may close to us. Keeping the old port in calls to a silent peer too, whose NAT may really have changed it.

**Test.** `TestRenewalAnsweredFromThePoolKeepsItsPortAtANAT`, in `internal/sim`, failed on 30 seeds of 30 before, busy or idle. A first form passed without the fix, as its server had never asked the lighthouse.

**A regression,** found by the `wlast4` tester, a model (`wlast4-renewal-keeps-a-crashed-peers-port`). An idle peer that had crashed and come back on another port was sent a second of data at the old one.
The port is now kept only if the reply's epoch shows no restart. `TestRenewalFollowsACrashedPeerToItsNewPort` failed before.

**Open: the call after a crash.** It makes the same mistake, and a host that only receives then stays out of reach, or for 6 s with `punchy.respond`. This was seen only in simulation: `TestCallToACrashedHostKeepsItsPortAtANAT` is its expected failure.
Keeping the old port in that call too had the stream resume after 6.5 s. It was not kept, as a host with `listen.port: 0` comes back on another port, where the present choice is right.
