# Fixed: lanes that opened before the peer's Hello took their NAT sessions twice

**Found by** chance failures of `TestADownloadOnOnePathTakesFewNATSessions`, with 28 sessions where it allows 24.

**Repeated** with ten copies on four busy cores: 3 of 268 runs took 25 or 27. The seed makes no difference: 24 runs of the one that had failed all took 24, with threads stalled or not.

**Cause.** All three captures show nine ports, and then nine others. A host learns that it is behind a NAT from its peer's Hello, and then changes to an order of ports that every tunnel shares.
On busy cores its lanes could draw their ports from the first, random order before that Hello came.

**Cure.** An order that has been drawn on stays. After an upgrade such a tunnel may take those sessions once more. To use the shared order always would end that, but a renewal would then begin on the same dead ports; it was not tried.

**Wrong guesses.** 28 is also what four transfers are worth once the scheduler has proved several queues, so that proof was suspected first. Of 60 traced runs, one counted two queues, and none the three that it takes.

**Two other ways to go over**, each on 1 seed of 100 in the simulation, and in none of the real runs. They cost two to four sessions, and were left.

| Test | What happens |
|---|---|
| `TestStallsTakeNoMoreNATSessions` | A young search asks for more paths in proportion to those that have lost a probe, and a stall loses some on all |
| `TestStallsOfHalfASecondTakeNoMoreNATSessions` | After a pause, four transfers counted as six for a moment |

**Test.** `TestSessionsFromBeforeANATWasKnownAreUsedAgain`.
