# Partly open: after a failover to a second link, long packets to Nebula were lost for good

> **Open: traffic stays down.** Long packets with a Nebula are lost on a narrow backup link. Lower `tun.mtu`.

**Mended but for a second of loss, for IPv4 and for TCP over IPv6. Open for the rest.**

**Found by** a tester, which is a model: `hosts-second-link-mtu`.

**How it showed.** On a path of 1400 bytes with working ICMP, 0 of 150 full-size pings were answered once the tunnel had moved to a link with a worse metric.

**Cause.** Datagrams to Nebula rely on the kernel's path MTU discovery. The kernel files "too big" under the route that it would choose, and not under that of the link that the datagram was held to.

**Fix.** The check of the routes that runs each second sees what the kernel has learnt. To such a destination, IPv4 datagrams that are held to a link leave without DF, so the router fragments them.

**Cost.** Long packets are lost for about a second when the kernel learns the MTU, which it does again every ten minutes. A router that will not fragment still drops them.

**Rejected.** Clearing DF on all held datagrams would change what every host with Docker sends, and some gateways drop what they would have to fragment.

**What failed for IPv6.** A socket with `IPV6_MTU` of 1280. The kernel builds the pieces, but sends them as one datagram if that fits the route's MTU (`Ip6FragOKs` stayed 0).
A socket that is bound and connected by the second link, tried with no Laneway code: the report was still filed under the first link, and the socket's MTU stayed 1500.
`ip6_update_pmtu` looks the route up with the datagram's source and no socket, and the interface is then only a hint. With a source rule for the link, IPv6 works.
A later sweep, with no Laneway code either, sent five long datagrams by each of these: `IPV6_PMTUDISC_DONT` and `_OMIT`, each with and without `IPV6_MTU`, a corked send, `IPV6_UNICAST_IF` and `IPV6_RECVERR`.
None arrived, against four by the first link. Linux lacks `IPV6_USE_MIN_MTU`. With `IPV6_RECVERR` the socket learns of the fault, but it still cannot fragment.

**What is left.** Sending the fragments from a raw socket takes `CAP_NET_RAW`, which the unit withholds, and a second socket can reorder a flow. That was not built.

**Fixed for TCP over IPv6** (`plane/nebula_mtu.go`). A transfer hung for good, and its sender is now told "too big". The kernel does not say by which link it has learnt the MTU, so other protocols are not held to it: a wide backup would then lose what it now carries.
Inner IPv6 on a path under 1360 bytes cannot be helped so.

**Test.** `TestLongPacketsReachNebulaByABackupLink` (e2e), whose IPv6 case requires a transfer to finish. Its long pings are expected to fail. So is the check of the first second over IPv4, which lost 13 or 14 pings of 20 in five runs.
