# A straggler on a replaced tunnel reached Nebula after its successor

**Found by** one chaos run of 49 (K1, seed 245612856), and traced by reading. A tester, a model, could not repeat it in 66 restarts. Promise B2.

**How it showed.** Handshakes had crossed after a restart. Within 0.1 s the tunnel was replaced and its path changed, and one datagram came 36 ms after its successor.

**Cause.** A new tunnel on the old one's path needs no drain. If it was then forced off that path, only its own counter skipped. The old tunnel's last data was on the
same path, and Nebula still admitted it. The old tunnel followed only once the new path had been proved, a round trip too late. The crossing only made the two moves
fall together. This fits the run's record, but that run was not repeated.

**Fix.** A forced move also skips the counter of each replaced tunnel that has lately carried data, and sends a test on it by the new path, ahead of the primary's data.

**Wrong guess.** The first test counted `late` drops at the simulation's Nebula, and failed with the fix too. That Nebula is our own code, with a replay window for
each socket, so a test does not move its window for data. The test reads the counters on the wire instead.

**Cost.** One more test, and 8,192 more in Nebula's count of lost packets. If that test was lost, the straggler was admitted as before. Data now [waits for its answer](../proving-a-change-of-tunnel.md).

**Test.** `TestNebulaRefusesAReplacedTunnelsStragglersWhenTheNewOneFailsOver`, in `internal/sim`.
