# Open: a flow can wait over 3 s after a host's outage has ended

**Found by** earlier chaos runs ([the fourth closing check](../closing-check-4.md)): TCP waited up to 4.5 s between Laneway hosts and 9.4 s with Nebula, and UDP 0.6 and 1.3 s. CI allowed 60 s and said nothing.

**Cause.** TCP doubles its timeout during the outage, and the next retry can be as far off as the outage was long. A fleet of Nebulas alone waited up to 12.5 s.

**Fixed, toward Nebula.** A Laneway sender repeats the last retry as the outage ends. But an outage of over 5 s usually ends with a new tunnel, and toward Nebula the retry was then left behind with the old one.
It now goes by the new tunnel's path, in the moment before the old one is closed. After a cut of 7.5 s, a transfer to a real Nebula (1.6.1, 1.9.5 and 1.11.1) waited 6.2 to 6.7 s more in 6 runs of 6.
With the two later ones it now waited at most 0.8 s, in the 6 runs that ended with a new tunnel.

**What is left.**

| Sender | Wait | Why |
|---|---|---|
| Nebula | 6 s after a cut of 7 s | We never saw its retry. Its kernel has had all our acknowledgements, so only a made-up or doubled packet could wake it |
| Laneway, to Nebula 1.6.1 | The same, if a new tunnel ends the cut | It keeps one tunnel for a peer, so it refuses the old one's retry |
| Laneway | 4.6 s after a cut of 9.5 s | The retry is over 2.5 s old, and [would teach TCP that round trip](../full-queues.md#left) |

A path that dies just after Nebula's pause (K24) is [another bug](pause-passes-for-a-round-trip.md).

**Tests.** `TestTransferToNebulaResumesInTimeAfterAnOutage` holds the fix. `TestTransferFromNebulaResumesInTimeAfterAnOutage` and `TestTransferResumesInTimeAfterALongerOutage` are expected failures.
`TestPromisesHoldInChaos` reports each such wait as an expected failure. UDP between Laneway hosts fails it after 15 s, and any flow after 60 s.
