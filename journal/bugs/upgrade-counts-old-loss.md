# After an upgrade, old loss was counted and reported again

**Found by** a tester, which is a model: `ops-upgrade-reports-old-loss-of-nebula` and `ops-upgrade-counts-old-loss-again`.

**How it showed.** `status` said that a path to Nebula was losing 22% while a transfer lost nothing. With a Laneway peer, `laneway_rx_lost_packets_total` rose by all that the tunnel had ever lost.

**Cause.** Loss is the difference between two readings of totals that belong to the session, and so run on through an upgrade. The earlier reading started at zero.

**Fix.** The successor takes the inherited totals as its base: the gaps in a Nebula's counter, each lane's own losses, and the first total that a Laneway peer tells it. That works after any release.

On one seed of 40 a datagram still counted twice: a lost tail, which the last report had not covered. So `Lane.Lost` is handed over too. After an older release such tails count again.

**Cost.** Loss that the peer's first Summary after the upgrade is the first to tell is not counted here. The figures of single lanes in `status` still cover the lane's whole life.

**Test.** Three stories of `TestAnUpgradeIsAReloadAndAPause` in `internal/sim`.
