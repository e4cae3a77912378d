# An upgrade's pause lasted as long as the kernel kept a netlink call waiting

**Found by** two testers, both models, as a lead that neither could repeat. Promise O14.

**How it showed.** On an overloaded machine that was deleting network namespaces, `laneway upgrade` stopped traffic for 33 s once, and logged pauses of 10 to 14 s.
With each read of netlink delayed by 1 s, traffic stopped for 1.4 s, and for 7.6 s if the upgrade failed.

**Cause.** Dumps of links and qdiscs wait for the kernel's rtnl lock. The load gauge makes one each second. It was stopped together with the data path, and the state was saved only
once it had returned. After a failed upgrade, the old process also listed its links, rules and routes again before it moved a packet. The wait for the gauge and the list of links are in b7a7fb0 too.

**Fix.** The gauge is one of the watchers, which end while traffic still flows. A failed upgrade carries on with the links and routes that it had, until the watchers have looked.
Under the same delay, traffic stops for at most 0.14 s.

**Not shown.** Nobody traced the testers' runs, so this cause is inferred. The `pause` that `Took over` logs is an upper bound: it includes the wait for the watchers.

**Failed attempt.** A tester's imitation with strace failed its control. The test delays only `recvfrom`, which the data path never calls.

**Test.** `TestUpgradePausesForNoNetlinkCall`, in `e2e`. It needs strace.
