# `ping` understated a busy Nebula's round trip

**Found by** the `clients` tester, a model: `clients-ping-understates-nebula-round-trip`.

**How it showed.** On a path of 100 ms, half of the rounds printed less, down to 1 ms.

**Cause.** Any test reply ended every ping, also a reply to the path monitor's earlier test, or to another ping.

**Fix** (`mesh/operator.go`). Only a reply with no label ends a ping, and pings that overlap share one request. The wait is at least two round trips. The script's least was then 100.9 ms.

**A wrong guess.** The plan was a label of the ping's own, but all eight have owners.

**Limit.** The rare tests of liveness have no label either, so a ping that begins while one is in flight can still read short.

**Test.** `TestAPingOfABusyNebulaTakesAWholeRoundTrip`.
