# In release 0.1.0: its relay reorders a flow to a Nebula

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a model that was testing mixed fleets. Promise B2.

**How it shows.** A Laneway host sends to a Nebula through a 0.1.0 relay, and its path to the relay gains 800 ms. It leaves that path, and the Nebula delivered 48 of 2,409 datagrams out of order.

**Cause.** That relay passes the old path's frames on after the new one's, and Nebula's window admits them. Later relays [drop them](relay-reorders-between-nebulas.md).

**Why it is open.** The fault is in the released relay, and upgrading it cures it.

**An attempt** at the sender skipped a replay window of each relayed Nebula's counter whenever its hop to a 0.1.0 changed path. Nothing was out of order in three runs of the test, which lost 26 to 69 of about 2,000 datagrams.
It was not kept. The skip has Nebula refuse all that is still on the old path, so by reading a move between two sound paths could lose too. That was not measured, and a skip for failed paths alone was not tried.

**Test.** `TestRelayKeepsOrderForANebulaWhenTheSendersHopMoves` requires order behind this build, and expects the failure behind 0.1.0.
