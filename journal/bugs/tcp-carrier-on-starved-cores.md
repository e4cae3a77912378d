# A host on TCP can be slow to resume

> **Open: flows take over 3 s to resume.** With no UDP: on too few cores, after all of a host's connections stall at once; as UDP first stops working; and while a relay's first link is dead, unless its others have source rules.

**Found by** `TestTransfersOutliveStalledConnections`, which blackholes every connection of a loaded host and then upgrades its relay. It has the mark.

With four cores for its four daemons, TCP inside stalls for under 0.8 s. With five such tests on those cores, two runs of six passed 3 s, by up to 0.7 s.
A UDP relay that is cut off for 1 s passed 3 s in one run of five on starved cores. No byte was wrong, and no datagram out of order.

When UDP dies under a direct pair, the pair's tunnel and then the relay's are each found dead in turn. That takes 1.8 to 2.5 s, and TCP inside took up to 3.6 s.

**Cause.** Not fully traced. Only [light traffic goes again](../tcp-carrier.md#what-the-chaos-changed) on the next connection, and none does across an upgrade. So little delay takes the outage past TCP's retry at 1.4 s, and its next is at 3 s. A datagram on TCP also costs more CPU, so the cores fill sooner.

**To try.** Test the relay's tunnel as soon as any other is suspect.

## A relay's first link

**Found by** `lanelab chaos --rented --hosts 3 --path-mbit 20 --no-control --round-trip 0 --duration 70s --seed 871024710`. No test in CI has it.

The relay had two links, whose default routes differed in metric. The first lost its carrier for 6.6 s, and both hosts on TCP were cut off for as long, though they knew the second's address. Their resets reached the relay there, and its own did not come back.

**Cause,** by those logs and reading. The kernel sends TCP's replies by the best route, even one with no carrier. Datagrams name their link, and so moved at once. Relays with source rules passed such faults.

**To try.** A listener for each link, bound to it by `SO_BINDTODEVICE`.
