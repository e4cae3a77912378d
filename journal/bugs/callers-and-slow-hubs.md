# Open: a caller sends too little for dead paths, and too much for a slow hub

**Found by** earlier runs of [crowds](../crowds.md) (K21, K28), and a tester (a model), whose 300 callers sent a slow Nebula hub 31 handshake messages each where Nebulas sent 4.

**Cause.** A slow peer is as silent as a dead path. Copies from other ports pass dead paths, but each is more work for a slow Nebula. So a caller whose lighthouse answers, and who knows of no dead path, tries one more port at each retry.

| Dead paths of eight, with the listen port's | 1 | 3 | 4 | 7 |
|---|---|---|---|---|
| Such first contacts that took over 3 s, of 40 simulated | 0 | 1 | 2 | 34 |

Even so, 300 simulated callers send a slow Nebula hub 3,476 handshake messages, where simulated Nebulas send 2,116. Both crowds have met after 4.6 s.

**Why it is open.** Any change to the number of copies makes one of the two worse, and Nebula gives no sign that it is busy. Four more ports at each retry cut the last column from 32 to 21, and raised the messages to 5,102. One at every other retry gave 39 and 2,856.
The live tunnel that real storms lost, twice in about 20, was not looked for. `TestSiteRestart` requires that none is, and passes.

A call to a lighthouse or relay is always so patient, even while data waits for it. A host that restarted behind a NAT, with four to seven paths dead, took 9 s to reach its lighthouse ([seed 436677](../recorded-chaos.md)).
Widening those calls was rejected, by reading: when a site restarts, each of 900 hosts would cost a slow Nebula lighthouse 60 more key exchanges.

**Tests.** `TestCalmFirstContactPassesDeadPaths` and `TestSlowNebulaHubHearsNoMoreFromUsThanFromNebulas`, expected failures.
