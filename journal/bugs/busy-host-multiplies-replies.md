# A busy host sent strangers more handshake replies than promised

**Found by** a tester (a model), who read SECURITY.md against the code. Release b7a7fb0 has it too.

**How it showed.** In the simulation, a host that was sending 48 Mbit/s gave copies of message 1 10,079 extra replies in 12 s. The promise allows 4,408. It was not run on real daemons.

**Cause.** c2ccb39 put all that a host sends on speculation on one probe budget, so that an overloaded host holds back everywhere at once. It deleted the replies' own limit as a duplicate.
But that budget is deeper, and acknowledged data refills it.

**Fix.** An extra reply needs both: the fixed limit of 200 a second after 2,000, and then the probe budget. Replies by other next hops and the tests that lead Nebula back count too.

**Cost.** Honest callers whose first path is dead share the limit, as they did before c2ccb39. A reply that the budget refuses still counts against it.

**Wrong turn.** 038047e first weakened SECURITY.md to match the code. The text is restored.

**Test.** `TestBusyHostSendsAStrangerNoMoreReplies`. The older test had an idle host and a looser limit.
