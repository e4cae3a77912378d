# A Nebula's own stream could pass for answers to ours

**Found by** a model, while it simulated a crowd for K27. Single tunnels stalled for up to 5.7 s there, and the crowd had nothing to do with it.

**How it shows.** Two light streams have the same period, and Nebula's datagrams come within a probe timeout after ours. Only our direction dies. At one datagram in 400 ms, it is left after 6.4 s. This has been seen only in the simulation.

**Cause.** Data that closely follows ours stands in for a test, up to 20 times in a row (`maxStandIns`), so that a ping costs no tests. A stream that keeps step does not stop when ours is lost. The slower the streams, the longer that lasts.

**Tried.** Letting data stand in only within 1.5 s of a test cures it, on 10 seeds of 10. But 100 pings then take 300 datagrams, where their test allowed 220.
An overloaded hub also hears up to 12,700 probes beside 10,000 pings, not 11,900, which fails `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` on two seeds of three.

**Fix.** That limit is now kept, except toward a peer that has lately been slow or lost a test. So the overloaded hub's test passes unchanged, and such a peer can still hide a dead path for as long.

**Cost.** 100 pings a second apart take 300 datagrams, not 210. Their test, now `TestEveryOtherPingToANebulaStandsInForATest`, allows that.

**Test.** `TestStreamFromNebulaIsNoAnswerToOurs`.
