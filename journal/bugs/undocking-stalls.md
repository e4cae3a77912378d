# Undocking a laptop cut it off for over 12 s

**Found by** an earlier check, written by a model: `check-undock`.

**How it showed.** A second link to the same LAN came, with a better metric, and went again. The tunnel returned to the first link, but nothing came back.

**Cause.** A tunnel keeps its source address. In the moment before it was held to its link, the kernel sent it by the new one, and asked ARP there in the first link's name. The router
then held the second link's hardware address for the first link's address. With Linux's default `arp_ignore`, any broadcast request can do the same.

**Fix.** When a link is lost, the kernel is told to probe its dynamic IPv4 neighbours on the others. Each probe is an ARP request, from which the neighbour learns the right address.

**Cost.** One ARP request for each neighbour. It needs `CAP_NET_ADMIN`.

**Rejected.** Holding every path to its link from the start would prevent only the first cause, and would change what hosts with one link do. A gratuitous ARP needs `CAP_NET_RAW`.

**Test.** `TestUndocking` (e2e).
