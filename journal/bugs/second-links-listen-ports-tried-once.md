# Fixed: a search tried a second link's listen ports only once

**Found by** CI, where `TestRenewalBesideALinkThatOnlySendsLosesNothing` failed about one run in 50.

**How it showed.** A host's first link went deaf, and its second admitted only traffic from port 4242. The pair had no way for 15 s, and lost its tunnel.

**Cause.** A counter for each port pair showed one probe on the only good path in 4 s. Each round of a search tries the primary path. On any other pair of addresses, the listen port was just one of the pool.
That probe arrived, but its answer did not.

**Fix.** From its second round, a search also tries the listen ports of one other pair, and the pairs take turns. That part of the test then failed 0 runs of 300, against 7 of 440.

**Test.** `TestASearchComesBackToTheListenPortsOfEachPair`.
