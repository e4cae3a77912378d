# Searches for the path MTU starved each other

**Found by** a tester (a model): `ledger-mtu-searches-starve-each-other`.

**How it showed.** A host that met a narrow path to many peers at once never found its width, and lost all long packets to them.

**Cause.** Each round asked the probe budget for 11 long probes, and a search that was refused was thrown away. Whatever came into the budget went on some other peer's first round, so none reached its last.

**Fix.** Only a search's first round asks. The answers to each round credit about what the next costs, and a search has at most a few.

**Cost.** A host can overshoot its budget by the later rounds of the searches that it has admitted.

**Test.** `TestNarrowPathsToManyPeersAreAllFitted`, with 100 peers, failed on 10 seeds of 10.
