# Open: a dead path into a NAT, with no way to ask for another

**Found by** reading, while [light traffic into a NAT](light-traffic-into-a-nat.md) was mended. Both cases show in every run, and last while the path is dead. A relay covers both, unless the first case holds for its own path into the NAT.
If the lighthouse is the relay, an idle host then waits for its own next report to it.

| Case | Why | What would mend it |
|---|---|---|
| The pair is idle, the host outside speaks first, and there is no lighthouse, or its path into the NAT is dead too | Nothing reaches the host inside, which alone can open a path. It ends when that host sends | A probe every 2 s on every idle tunnel. It was tried, and passed 6 runs of 6. But idle tunnels then send sealed packets and are no longer dropped as inactive, and two tests of that failed |
| Both hosts are behind NATs, and their one path is dead both ways | A new path needs each to send to a port of the other's, and a lighthouse names only one. With one direction alive a Punch does it | Naming some pool ports ahead of time. It changes the protocol, and was not tried |

**Tests.** `TestIdlePathIntoANATIsLeftWithNoLighthouse` and `TestTwoNATsLeaveAPathThatIsDeadBothWays`, expected failures.
