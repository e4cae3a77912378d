# Partly open: two failovers with Nebula take over 3 s

> **Open: flows take over 3 s to resume.** With a Nebula, failover past many dead paths is slow under light traffic or behind a NAT.

**Found by** earlier closing checks (K26). See [the roll call](../roll-call.md) and [Nebula's probes](../nebula-probes.md) for what was tried.

| Case | Why | Test, an expected failure |
|---|---|---|
| Nebula speaks first on an idle tunnel whose path has died | It has one port and one address for us, and asks no lighthouse until it gives the tunnel up. We hear nothing, so only traffic on every idle tunnel could help | `TestNebulaSpeaksFirstOnAPathThatDiedWhileIdle` |
| Light traffic meets seven dead paths of eight | A silent peer with little traffic is tried on 9 ports in 1.4 s, to spare a slow hub. Where each direction hashes apart one port in 64 works, and 88 runs of 100 outlast 3 s | `TestLightTrafficToNebulaFindsTheLastPath` |

For the first, a probe every 2 s was tried, with a test if it went unanswered. A probe belongs to no tunnel, so it keeps none from being dropped as inactive. The misses went from 40 to 0 of 40.
But an idle pair then exchanges 110 datagrams in 100 s, not 20, which fails `TestIdleTunnelSendsOnlyPunches`, and it would have to do so for ever. It was not kept. No cheaper fix exists, as the fault has no other sign at our end.

The wide search was tried for the second, and cut the misses from 35 to 2 of 40. But a paused hub then hears 142 datagrams from each caller, not 31, and an overflowing one 53,000 probes, not 12,000. It was not kept.
No width serves both. Until a probe is answered, a paused peer and dead paths look the same, and so draw the same number. The 56 that a pause of 3 s may draw all miss one port in 64 in 41% of searches, and 1% would take 293.

`lanelab chaos --light --faults waves` met stalls of 3.5 and 6 s in 2 runs of 12, both from a Nebula to a host behind a NAT. The longer began as Nebula spoke first. The other was not traced.
`TestDrillOnThreeMachines` also has an expected failure under this name.

## Fixed: Nebula speaks first

The promise outranks an idle tunnel's silence, so the probe is now kept (`mesh/nebula/watch.go`). It goes every 1.5 s. After a miss it goes from other ports too, and only if one of those is answered does the monitor test and search.
So an outage costs a few probes and ends no tunnel. This also leads a Nebula off a dead path to our lighthouse, which it could never leave, and mends the paths from Nebula lighthouses and relays.

**Cost.** 80 datagrams a minute for each idle tunnel, both ways together, which also wait in a paused Nebula's socket. A host sends at most 600 a second, so beyond 900 Nebula peers it is slower.
A Nebula that answers only one port is behind a NAT, and may be a phone. It is not watched, and still waits if it speaks first.

**What failed.** Rounds of 4 and 5 probes after a miss, beside a relay request's own, sent a silent relay 321 datagrams where 200 are allowed. Watching from the handshake's end sent a slow hub 14 from each caller, where 10 are.
The rounds are now 2 and 3. They rest while anything else awaits an answer, and after a slow handshake.

**Tests.** `TestNebulaSpeaksFirstOnAPathThatDiedWhileIdle` passes 200 seeds, and has a twin on real Nebulas. `TestOurLighthouseLeadsANebulaOffADeadPath`, `TestIdleNebulaKeepsItsTunnelThroughAnOutage`, `TestIdleNebulaInANATIsNotProbed`.
`TestIdleTunnelSendsOnlyPunches` now allows a Nebula those probes, and still no sealed packet. `TestSlowNebulaHubIsSentFewTests` allows the one that each caller sends once all have met.

## Fixed with a Laneway lighthouse: light traffic

"A paused peer and dead paths look the same" holds only for one caller. All who miss a hub ask a lighthouse for it, and [that says if they are few](callers-and-slow-hubs.md). The search is then wide.
`TestLightTrafficToANebulaThatNobodyElseMissesIsSearchedForWidely` shows it. With a Nebula lighthouse, or none, the bug stays open.

## Mostly fixed for any lighthouse: light traffic

The choice had been between 9 ports and 126. But an overload lets something through, and a paused hub may be sent 56 datagrams. So a peer that has answered nothing, sent no data and lost no test before is now tried on 2, 2, 2, 1, 6 and 22 ports (`path.Light`), unless a lighthouse reports a crowd.
Only one of a round is a test. The rest are probes, which do not make it roam.

| Dead paths of eight, each direction hashed apart | 3 | 4 | 6 | 7 |
|---|---|---|---|---|
| Over 3 s, of 200 simulated faults at 1 and 5 datagrams a second | 3 | 8 | 88 | 178 |
| Now | 0 | 0 | 10 | 96 |

An overflowing hub heard 11,600 tests and probes before, and may hear 12,500. Each version was measured on it:

| Version | It hears |
|---|---|
| Wider rounds for every light caller | 17,700 |
| Not if a test has been lost, a probe answered or a crowd reported | 16,000 |
| Nor if its data still arrives. Many callers lost every probe there, and still had their pings answered | 12,500 |
| The fourth round as narrow as before | 11,900 |
| Also fewer tests on the path in use, which was undone: their answers are what ends a search | 12,200 |
| The last rounds 2.5 s apart in a crowd | 11,200 |

**Cost.** A paused hub hears 34 datagrams from each caller, where it heard 32, and up to 56 with no Laneway lighthouse.

**Test.** `TestLightTrafficToANebulaThatHasVanishedIsSearchedFor`. The test with a lighthouse now spares one port in 48, as one in 16 no longer needs it.
