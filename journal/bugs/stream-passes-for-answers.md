# Open: a Nebula's own stream can pass for answers to ours

**Found by** a model, while it simulated a crowd for K27. Single tunnels stalled for up to 5.7 s there, and the crowd had nothing to do with it.

**How it shows.** Two light streams have the same period, and Nebula's datagrams come within a probe timeout after ours. Only our direction dies. At one datagram in 400 ms, it is left after 6.4 s. This has been seen only in the simulation.

**Cause.** Data that closely follows ours stands in for a test, up to 20 times in a row (`maxStandIns`), so that a ping costs no tests. A stream that keeps step does not stop when ours is lost. The slower the streams, the longer that lasts.

**Why it is open.** No fix was built. A limit of 2 s would cure it, but would add a test to every other ping of every light tunnel, and slow Nebula hubs [already hear too much](callers-and-slow-hubs.md).
`TestPingsToANebulaPeerCostLittleMoreThanThemselves` allows a ping a second a tenth more, and the two cannot both hold: until our direction dies, such a stream looks exactly like a ping.

**Test.** `TestStreamFromNebulaIsNoAnswerToOurs`, an expected failure.
