# On a long path, no wait outlasted the round trip

**Found by** a tester (a model): `lanes-narrow-long-path-never-fitted`. The other effects were found by reading.

**How it showed.** With a path MTU of 1,400 and a round trip of 750 ms, every long packet was lost, for good.

**Cause.** The probe timeout was capped at 700 ms, so that a queue which was once measured cannot slow a failover. The search for the MTU ends a round after that timeout, so no answer was ever back in time.
The same cap raised a search for each packet after a lull, called a pair of addresses silent, and made `laneway ping` call every lane lost.

**Fix.** The cap is the path's least round trip plus 350 ms, where that is more than 700. A new path inherits it with its guess. All four places ask `RTT.Patience`. Nothing changes under 350 ms.

**Cost.** If every sample so far has met a queue of over 350 ms, a failover in the next 5 s waits for as long. After 5 s with no report the timeout is capped as before, so on a long path the first packet after such a lull still draws a few probes.

**Wrong first version.** It trusted the least round trip for ever. One first probe that was 2 s late then slowed a search a minute later, which `TestAnswerThatWasOnceLateDoesNotSlowASearch` caught.

**Not kept.** Lowering `RTT.Min` from the reports' upper bound: a paused host times those too short, and `Min` never rises again.

**Tests.** `TestLongNarrowPathIsFitted` and `TestLongPathIsNotTakenForDead`, at 750 ms and 1.5 s. Each failed on 10 seeds of 10.
