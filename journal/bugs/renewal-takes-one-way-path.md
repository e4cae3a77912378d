# A renewal put a relayed pair on its one-way direct path

**Found by** the `record4` tester, a model: `record4-renewal-takes-one-way-path`. Promises D5, C4, O13. Release b7a7fb0 has it too.

**How it showed.** Two Laneways were on their relay, as their direct path worked only one way. Each time that the host which could send on it renewed, it lost all that the other sent for 1.6 s.

**Cause.** The responder makes its tunnel on the path of the first copy of message 1, which was the direct one. The first sealed packet corrects that, unless it is data, whose port pair may be a lane's. That exception was also applied to data that came by a relay.

**Fix.** A first packet that comes by a relay always sets the path. The script loses nothing.

**Cost.** Where both ways work and the reply by the relay comes first, both ends begin on the relay, as an idle pair already did, and move once a direct test is answered.

**Test.** `TestRenewalKeepsARelayedPairOffItsOneWayPath` lost 151 packets before.
