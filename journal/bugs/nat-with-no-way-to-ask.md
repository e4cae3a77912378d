# Open: a dead path into a NAT, with no way to ask for another

**Found by** reading, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended. It shows in every run, and lasts while the path is dead. A relay covers it, unless the same holds for its own path into the NAT.
If the lighthouse is the relay, an idle host then waits for its own next report to it.

| Case | Why | What would mend it |
|---|---|---|
| The pair is idle, the host outside speaks first, and there is no lighthouse, or its path into the NAT is dead too | Nothing reaches the host inside, which alone can open a path. It ends when that host sends | A probe every 2 s on every idle tunnel. It was tried, and passed 6 runs of 6. But idle tunnels then send sealed packets and are no longer dropped as inactive, and two tests of that failed |

[Two NATs whose path is dead both ways](two-nats-dead-both-ways.md) are mended.

**Test.** `TestIdlePathIntoANATIsLeftWithNoLighthouse`, an expected failure.
