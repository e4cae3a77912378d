# A `never` link carried datagrams for a moment after the routes changed

**Found by** the `vlinks4` tester, a model: `vlinks4-never-link-carries-as-a-vpn-goes`. Promise H2, though within the 2 s that a change of routes may take.

**How it shows.** The route by a `never` link becomes the best, as when the link is plugged in, or a better route or a VPN goes. About 0.2 s of datagrams leave by it.

**Cause.** A path that is held to no link follows the kernel at once. The kernel announces a change after making it, and the daemon looked 200 ms later.

**Fix** (`udp/egress_filter.go`). While `lanes.links.never` is set, the daemon holds an nftables table that drops UDP from its own user and ports on those links. The test's 115 datagrams became 0, in 4 runs of 4.
The rule is in postrouting, after a mark has rerouted the datagram and before source NAT changes its port. It compares names and prefixes, so it covers a link that has yet to be plugged in.
The table belongs to a netlink socket, so a crash leaves nothing behind, and a firewall's `flush ruleset` passes it by. That flag needs v0.4.0 of the library.

| Not chosen, and not built | Why |
|---|---|
| A `tc` filter | It needs a `clsact` qdisc on the operator's link, outlives a crash, and cannot be there before the link is |
| A TCX or cgroup program | The first needs Linux 6.6 and the link, the second a cgroup of our own, and both `CAP_BPF` |
| A routing rule | None matches the link that a look-up ends at, short of putting links in groups |
| [Looking sooner](withdrawn-hop-loses.md), alone | It only shortens the leak |

**What is left.** Linux 5.10 and 5.11 have no such tables. There the daemon logs a warning, and the link carries until the next look.
A ruleset that was saved with `nft list ruleset` has the table in it, and `nft -f` refuses that whole file while the same daemon runs. That was tried. A table with no owner would load, but would outlive a crash.

**A regression,** found by a tester that is a model. With `listen.host` set, the rule also dropped what another program of that user sent from the same port on the `never` link's own address, as a second overlay's daemon would.
It now compares the source address too, or its family for 0.0.0.0: `TestAForbiddenLinkStaysOpenToOurPortOnAnotherAddress`.

**A second regression.** A ruleset saved with `nft list ruleset` named our table, so `nft -f` refused all of it for as long as that daemon ran. The name now ends in a space, which `nft` drops as it reads.
The saved copy is then another table, owned by `nft`, and goes as that exits. The price is that `nft list table` cannot name ours. A ruleset saved as JSON keeps the space, and should still fail.
Giving up the owner flag was rejected, by reasoning: the table would outlive a crash, and come back from the saved file at each boot.

**Failed attempt.** Forbidding a tunnel's unheld paths whenever its held primary path is forbidden. The script still counted 1 to 4 datagrams at three changes of eight, and it cannot help where the tunnel was working.

**Rejected.** Holding every path on a host that has such a link. A [held path loses](withdrawn-hop-loses.md) whenever its route goes.

**Not explained.** `hosts-never-link-carries`, which counts from 3 s after the change, failed once on a loaded machine. Its output was not kept, so it is not known whether a `never` link or a backup carried.
Beside 12 busy loops on two cores, 12 runs of it and 60 shorter ones counted no byte.

**Tests.** `TestANeverLinkCarriesNothingAsItsRouteBecomesTheBest` (e2e), and `TestTheKernelKeepsOurDatagramsOffAForbiddenLink`.

**Other patterns.** A new link that only a pattern such as `eth[12]` named still carried until the next look. Such a pattern now forbids every name that begins as it does, but for the links that are known not to fit.
The price is that a new link which is allowed, such as `eth3`, carries nothing until that look, 10 ms after it appears or 200 ms in a flood of changes.
Expanding the pattern into names was rejected, as a `*` in the middle has no bound. So was masking bytes of the name: by reading, `nft` has no syntax for that, so a saved ruleset would not load.
`TestTheKernelKeepsOurDatagramsOffANewLinkThatAPatternForbids` was an expected failure, and now holds it.
