# An answer to earlier data hid a dead path to a Nebula

**Found by** CI: `TestFailoverDoesNotWaitForTCPsTimeout` failed once, with no failover in 3 s. It then failed 9 runs of 560, and the others took at most 1.4 s.

**Cause.** Under light traffic, data that is heard just after ours stands in for a test. The plane noted the time of our data at most once a millisecond.
So when a request, its answer and the next request all fell within one, the answer seemed to come last. If the path died before that request, it was not tested until TCP's retry.

**A wrong guess.** Compilers had shared CI's cores just then. But starvation would have slowed the passing runs too.

**Fix.** Data that follows the peer's is always noted. That test then passed 840 runs of 840, unchanged.

**Cost.** One more atomic load for each batch that is sent.

**Test.** `TestAQuickAnswerDoesNotPassForThatOfLaterData`, in `internal/plane`.
