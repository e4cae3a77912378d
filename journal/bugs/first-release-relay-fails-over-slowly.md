# In release 0.1.0: its relay is slow to get past many dead paths

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** the `record4` tester, a model: `record4-chaos` had stalls of 4.9 and 6.2 s. Promise B4.

**How it shows.** Seven paths of eight are dead, and every 8 s the live one is drawn again. Each row is two runs of real daemons, with three such faults.

| Relay | Ends | Longest stall of each run |
|---|---|---|
| 0.1.0 | This build and Nebula 1.11.1 | 1.5 s, and all 25 s |
| 0.1.0 | Both this build | 0.5 and 0.6 s |
| This build | This build and Nebula 1.11.1 | 1.5 and 1.5 s |
| This build | Both this build | 0.7 and 0.7 s |

**Why it is open.** A Nebula never looks for another path, so only the relay can mend the hop between them. The other end has no part in that hop, and the relay's code is released. Its search was not traced. Upgrading the relay cures it.

**Test.** `FirstReleasesRelayFindsTheOnePathLeft` (a test that went with [the older builds](../older-builds.md)), in `e2e`, is an expected failure.
