# Open: an upgrade on several transmit rings loses what is queued for a Laneway peer

**Found by** a tester, which is a model: `vhost-upgrade-on-rings-loses`.

**How it showed.** With two rings, about 60 ms queued and the successor on another CPU, four upgrades lost 14 to 25 datagrams in four runs of five. b7a7fb0 lost 20. None was reordered.

**Cause.** The successor's sockets choose another ring and pass what the old process left. The receiver keeps the order by dropping that as `late`.

**What was tried.** Waiting for the lanes' sockets to empty lost nothing in four runs of five. It was undone, as it [cost other peers thousands of datagrams](upgrade-waits-for-a-slow-queue.md).

**Not tried.** Where a lane's socket is not empty at the handover, the successor could begin a new leg, so that the receiver waits for the old one.

**Test.** `TestLanesLoseNothingToAnUpgradeOnTransmitRings` (e2e), an expected failure.
