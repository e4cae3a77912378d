# A renewal took the port that a NAT had given the lighthouse

**Found by** the `vloss4` tester, a model. Script: `vloss4-renewal-takes-lighthouses-nat-port`. Promises C4, B4 and O13. Release b7a7fb0 has it too.

**How it showed.** One of two Laneways was behind a random-port NAT. The path from its listen port was dead, and had been left. The public host renewed, lost all that it sent for 10.3 s, and did so again 16 s later.

**Cause.** Only a reply from a pool port got through. The caller then took the first port that it had tried at that address. That was the lighthouse's whenever it was the lower, and the NAT lets nobody else in there.

**Fix.** Such a renewal keeps the old tunnel's port. The script then lost nothing in five runs, among them one with the other host renewing and one with a b7a7fb0 peer.

**Not chosen.** Keeping the reply's source, which a filter may close to us. Keeping the old port in calls to a silent peer too, whose NAT may really have changed it.

**Test.** `TestRenewalAnsweredFromThePoolKeepsItsPortAtANAT`, in `internal/sim`, failed on 30 seeds of 30 before, busy or idle. A first form passed without the fix, as its server had never asked the lighthouse.

**A regression,** found by the `wlast4` tester, a model (`wlast4-renewal-keeps-a-crashed-peers-port`). An idle peer that had crashed and come back on another port was sent a second of data at the old one.
The port was then kept only if the reply's epoch shows no restart. `TestRenewalFollowsACrashedPeerToItsNewPort` failed before.

**The handshake after a crash** made the same mistake. A host that only receives then stayed out of reach, or for 6 s with `punchy.respond`. This was seen only in simulation.

| Option | Result |
|---|---|
| Always keep the old port | The stream resumed, but a host with `listen.port: 0` comes back on another port |
| Test every candidate port, and take the one that is answered | Not built. The answer leaves from the listen port, whose path is the dead one, so it needs repeats and a state of its own |
| Keep the old port if the peer's offer names the listen port that it had | Chosen. It replaces the test of the epoch, which asked the wrong question: whether the peer had restarted, and not whether it had moved |

`TestCallToACrashedHostKeepsItsPortAtANAT` failed on every seed, and passes on 20, as does the regression's test.
By reading, the choice is now wrong if the NAT has also given the host another port and the reply's first path is dead. That tunnel ends after 10 s of silence, and the next takes the lighthouse's port.
