# Open: a flow can wait over 3 s after a host's outage has ended

**Found by** earlier chaos runs ([the fourth closing check](../closing-check-4.md)): TCP waited up to 4.5 s between Laneway hosts and 9.4 s with Nebula, and UDP 0.6 and 1.3 s. CI allowed 60 s and said nothing.

**Cause.** TCP doubles its timeout during the outage, and the next retry can be as far off as the outage was long. A fleet of Nebulas alone waited up to 12.5 s.

In the simulation, a transfer resumes 0.7 s after a cut of 7 s between Laneway hosts, and 6 s after it to or from a Nebula. From Nebula, only a made-up packet could wake the sender. Toward Nebula no fix was tried.

With Nebula, UDP also stalled for 3.6 s when a path died within 2 s of an outage's end (K24; seeds 507957271 and 70916713). That was not traced.

**Tests.** `TestTransferFromNebulaResumesInTimeAfterAnOutage` is an expected failure. `TestPromisesHoldInChaos` reports each such wait as an expected failure, and K24 up to 5 s. UDP between Laneway hosts fails it after 15 s, and any flow after 60 s.
