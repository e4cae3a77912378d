# Open: a `never` link carries datagrams for a moment after the routes change

**Found by** the `vlinks4` tester, a model: `vlinks4-never-link-carries-as-a-vpn-goes`. Promise H2, though within the 2 s that a change of routes may take.

**How it shows.** The route by a `never` link becomes the best, as when the link is plugged in, or a better route or a VPN goes. About 0.2 s of datagrams leave by it.

**Cause.** A path that is held to no link follows the kernel at once. The kernel announces a change after making it, and the daemon looks 200 ms later.

**Failed attempt.** Forbidding a tunnel's unheld paths whenever its held primary path is forbidden. The script still counted 1 to 4 datagrams at three changes of eight, and it cannot help where the tunnel was working.

**Rejected.** Holding every path on a host that has such a link. A [held path loses](withdrawn-hop-loses.md) whenever its route goes.

**Not explained.** `hosts-never-link-carries`, which counts from 3 s after the change, failed once on a loaded machine. Its output was not kept, so it is not known whether a `never` link or a backup carried.
Beside 12 busy loops on two cores, 12 runs of it and 60 shorter ones counted no byte.

**Test.** `TestANeverLinkCarriesNothingAsItsRouteBecomesTheBest` (e2e) is an expected failure.
