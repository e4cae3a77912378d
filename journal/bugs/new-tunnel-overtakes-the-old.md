# A new tunnel to Nebula overtook the old one's data

**Found by** the `record` tester, a model. Script: `record-new-tunnel-overtakes`, also with `--close`. Promises B2, C4.

**How it showed.** The old tunnel had left the listen port for a path 40 ms longer. A renewal of a relay's hop then reordered up to 14 datagrams
and lost up to 78. After `laneway close`, 50 or more came out of order.

**Cause.** Relay frames were exempt from a replaced tunnel's drain, so they went on taking the long path behind the drain's test. Their entry then
moved to the short one at once, and the skip that followed threw the rest away. After a close, nothing remembered the old path at all, and the
close itself took that path, behind the data.

**Fix.** A replaced hop takes the primary's path, and its frames wait for its drain as data does. Its entries then move between two hops on one path.
A Nebula whose tunnel is off the listen port is sent a second close from there, which arrives before our next handshake, so it refuses the stragglers.

**Not done.** Keeping the peer's drain across a close, as the tester proposed, would leave state behind a tunnel that has ended (B5).

**Wrong guess.** The first simulated test asked for no loss, and lost one datagram with the fix. The wire showed every frame in order. The simulation's
Nebula is our own code, and had waited at the gap that a drain's unused tests leave. The test judges the wire instead.

**Cost.** A close loses what the second copy overtakes.

**Tests.** `TestNewHopToNebulaDoesNotOvertakeTheOld` and `TestNebulaRefusesWhatATunnelMadeAfterACloseOvertakes`, in `internal/sim`.
