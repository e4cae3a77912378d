# An idle host behind a NAT was not told that it was sought

**Found by** a fixer (a model), in the simulation. It followed a report of 20 s stalls between hosts behind random-port NATs in `record-chaos`, seed 741004.
That seed showed no stall in three runs: as it is, with `--faults paths`, and with `--fleet new` too. A relayed pair with seven paths dead [does stall so long](nat-and-most-paths-dead.md).

**How it showed.** Two hosts behind such NATs had a relay and a lighthouse, and were idle while paths died. New traffic waited 5.6 to 7.5 s, until somebody's next report to the lighthouse.
With one, three or five paths dead that took 40 runs of 450, although the lighthouse could reach the receiver. Now it takes none.

| Cause | Fix |
|---|---|
| The lighthouse's notice named a relayed peer, and was ignored, as that tunnel has no paths. The dead one was the relay's | The notice counts for the tunnel to the relay (`carrier` in `mesh/discoverer.go`) |
| The seeker's query met a dead path too. Only a first contact checked the path to a lighthouse that did not answer. This needs no relay | The first query for a silent peer is followed up. After 250 ms the path to any silent lighthouse is checked, and 500 ms later the query is repeated (`requery` in `mesh/liveness.go`) |

**Cost.** Where a lighthouse is down or slow, one more query for each tunnel that falls silent, and at most one check of its path a second.

**Tests.** `TestIdlePathFromARelayIntoANATIsLeft` and `TestIdlePathIntoANATIsLeftThoughThatToTheLighthouseIsDead`. Each failed on every seed before.

**What is left.** The lighthouse's own path into the NAT may be dead, as it always is if the lighthouse is the relay. That is [no way to ask](nat-with-no-way-to-ask.md).
