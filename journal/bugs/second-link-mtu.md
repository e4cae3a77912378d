# After a failover to a second link, long packets to Nebula were lost for good

**Mended for IPv4. Open for IPv6.**

**Found by** a tester, which is a model: `hosts-second-link-mtu`.

**How it showed.** On a path of 1400 bytes with working ICMP, 0 of 150 full-size pings were answered once the tunnel had moved to a link with a worse metric.

**Cause.** Datagrams to Nebula rely on the kernel's path MTU discovery. The kernel files "too big" under the route that it would choose, and not under that of the link that the datagram was held to.

**Fix.** The check of the routes that runs each second sees what the kernel has learnt. To such a destination, IPv4 datagrams that are held to a link leave without DF, so the router fragments them.

**Cost.** Long packets are lost for about a second when the kernel learns the MTU, which it does again every ten minutes. A router that will not fragment still drops them.

**Rejected.** Clearing DF on all held datagrams would change what every host with Docker sends, and some gateways drop what they would have to fragment.

**What failed for IPv6.** A socket with `IPV6_MTU` of 1280. The kernel builds the pieces, but sends them as one datagram if that fits the route's MTU (`Ip6FragOKs` stayed 0).
A socket that is bound to the link would have the report filed rightly, but would also take the arrivals from the sockets that are read. With a source rule for the link, IPv6 works.

**Test.** `TestLongPacketsReachNebulaByABackupLink` (e2e), whose IPv6 case is expected to fail.
