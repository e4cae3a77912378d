# Traffic went where the routes, `never` or the allow list forbade it

**Found by** two testers, which are models: `hosts-around-refusing-route`, `hosts-never-link-carries`, `hosts-overlay-loop`, `guards-barred-address-keeps-lanes` and
`guards-barred-address-gets-lanes`. A reviewer, also a model, listed five more places that sent to a barred address.

**How it showed.** A live tunnel went on around a black hole by a source rule, over a `never` link, to an address that a reload had barred, and into its own device, where a
Nebula peer's datagrams looped 100,000 times a second. `status` saw no problem. Where nothing was sent, it said that the peer was down.

**Cause.** There was no way to stop a tunnel. One with no allowed route was "left to the kernel to refuse", which knows nothing of `never`, the allow list or loops.
A path that was held to no link was priced by its source's link, whichever link the kernel took. The allow list was asked only of new pairs, and probes were echoed before it was.

**Fix.** `Mesh.permits` is the one test of a direct path. The plane asks it before a message on a chosen path, and keeps its verdict on each tunnel's primary path, which is renewed
when the tunnel is made, at each change of the links and at a reload. Lanes ask the same before each message, and leave what is forbidden. A path that is not held is priced by the worst link that the
kernel may take. Drops count as `forbidden`, and `status` gives the reason.
An address from a lighthouse that the allow list refuses is never stored, so there `status` says only that no address is known.

**Cost.** One atomic load for each batch sent. After a route or a carrier returns, sending resumes with the next look at the links, about 0.2 s later.

**What went wrong on the way.** The pacer's copies of a batch did not name their tunnel, so the first version crashed on any Nebula peer.
Dropping all lane control from a barred address was rejected, as the peer's reports come that way until it has moved. Only the echo is withheld.

**Three regressions** were found by the `verify5` tester, a model. Once a cost of `Gone` silenced answers too, each wrong `Gone` cut a host off.
- `verify5-unplugged-address-stops-answering` and `verify5-marked-gateway-stops-answering`: a call to an unplugged link's address that came in by a good link, and a host whose
  nftables marks steer around a dead link. A missing carrier is no prohibition, and the kernel drops what cannot leave, so it is not enforced. `TestAMissingCarrierForbidsNoAnswer`.
- `verify5-ipv6-source-routed-host-cut-off`: where IPv6 finds no route without a source, it picks one and looks again, which netlink does not. The router asks a connected socket
  for that source. That also mends an older bug, a router with a delegated prefix that never called. Taking the second look as the kernel's choice outright would have
  dropped the other link of a host with a rule for each, so such a route ranks nothing. `TestIPv6RoutesThatNeedASource`.

**Tests.** `TestNothingIsSentWhereItIsForbidden`, `TestProbesFromABarredAddressAreNotAnswered` and `TestAHandshakeWithNoRouteIsNotBlamedOnThePeer` (e2e).
Two seeded property tests make random changes: `TestRandomChangesToTheRoutes` (package nic, with every event withheld) and `TestATunnelFollowsRandomChangesOfRoutes` (e2e).
Over 150 seeds the first found one more fault: beside a `never` next hop, a path could be held to a next hop that was dead.
`TestAProbeOnANeverLinkIsNotEchoed` (package lanes) was written after its fix, and fails with that taken out.
