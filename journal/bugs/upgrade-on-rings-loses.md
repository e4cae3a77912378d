# An upgrade on several transmit rings lost what was queued for a Laneway peer

**Closed.** What is called open below needs one of [the older builds](../older-builds.md), which are not supported.

**Found by** a tester, which is a model: `vhost-upgrade-on-rings-loses`.

**How it showed.** With two rings, about 60 ms queued and the successor on another CPU, four upgrades lost 14 to 25 datagrams in four runs of five. b7a7fb0 lost 20. None was reordered.

**Cause.** The successor's sockets choose another ring and pass what the old process left. The receiver keeps the order by dropping that as `late`.

**What was tried.** Waiting for the lanes' sockets to empty lost nothing in four runs of five. It was undone, as it [cost other peers thousands of datagrams](upgrade-waits-for-a-slow-queue.md).

**Fix.** The send sockets that are not empty go to the successor with the state, as `SCM_RIGHTS`, and it sends through them. An older successor ignores them. With queues of 60 to 600 ms the script lost nothing in four runs.

**Rejected.** On a new leg, the marker would pass the old queue as the data does. Handing over only the CPU would choose the same ring with XPS alone, and not where the socket's hash chooses.

**Tests.** `TestSuccessorSendsBehindWhatIsQueued` (package udp) and `TestLanesLoseNothingToAnUpgradeOnTransmitRings` (e2e).

**Still open.** A released daemon hands over no send socket, so the upgrade from one loses as before: `LanesLoseNothingToAnUpgradeFromAReleaseOnTransmitRings` (a test that went with [the older builds](../older-builds.md)), an expected failure.
One message carries 253 descriptors, and any further busy sockets are left behind.
