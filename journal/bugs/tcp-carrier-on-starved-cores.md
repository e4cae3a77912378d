# A host on TCP is slow to resume when all its connections stall

> **Open: flows take over 3 s to resume.** With no UDP and too few cores, after all of a host's connections stall at once, or as UDP first stops working.

**Found by** `TestTransfersOutliveStalledConnections`, which blackholes every connection of a loaded host and then upgrades its relay. It has the mark.

With four cores for its four daemons, TCP inside stalls for 1.1 to 1.2 s. With three tests on those cores, one run in eight passed 3 s, at 3.3. With four, before the last fixes, half did, by up to 5 s.
A UDP relay that is cut off for 1 s passed 3 s in one run of five on those cores. No byte was wrong, and no datagram out of order.

When UDP dies under a direct pair, the pair's tunnel and then the relay's are each found dead in turn. That takes 1.8 to 2.5 s, and TCP inside took up to 3.6 s.

**Cause.** Not fully traced. A stall takes 0.8 s to find, so little delay takes the outage past TCP's retry at 1.4 s, and its next is at 3 s. A datagram on TCP also costs more CPU, so the cores fill sooner.

**To try.** Make a second connection after 0.3 s of silence, and change over only if it is ready first. Test the relay's tunnel as soon as any other is suspect. See [the carrier](../tcp-carrier.md#stalls).
