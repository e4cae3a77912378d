# Group and peer counters fell at a reload

**Found by** the `operator` tester, a model. Script: `operator-group-counters-fall-at-reload`. Promise O34.

**How it showed.** After a reload that changed `stats`, a counter fell by 116 bytes. Prometheus takes a fall for a restart, and showed 25 MB of new traffic.

**Cause.** The ledger that turns tunnels' totals into counters belonged to the server, and each reload made a new one.

**Fix.** The exporter owns it. Two things follow. A scrape can outlast its server, so readers take turns, from the status to the sums. And a peer that
`stats.peers` stops naming must lose its series, which the new ledger had done by accident.

**Test.** `TestCountersOutlastAReload`.
