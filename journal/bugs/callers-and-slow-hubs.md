# A caller sent too little for dead paths, and too much for a slow hub

> **Open: flows take over 3 s to resume.** First contact is slow with most paths dead.

**Found by** earlier runs of [crowds](../crowds.md) (K21, K28), and a tester (a model), whose 300 callers sent a slow Nebula hub 31 handshake messages each where Nebulas sent 4.

**Cause.** A slow peer is as silent as a dead path. Copies from other ports pass dead paths, but each is more work for a slow Nebula. So a caller whose lighthouse answers, and who knows of no dead path, tries one more port at each retry.

| Dead paths of eight, with the listen port's | 1 | 3 | 4 | 7 |
|---|---|---|---|---|
| Such first contacts that took over 3 s, of 40 simulated | 0 | 1 | 2 | 34 |

Even so, 300 simulated callers send a slow Nebula hub 3,476 handshake messages, where simulated Nebulas send 2,116. Both crowds have met after 4.6 s.

**What failed.** Any change to the number of copies makes one of the two worse, and Nebula gives no sign that it is busy. Four more ports at each retry cut the last column from 32 to 21, and raised the messages to 5,102. One at every other retry gave 39 and 2,856.
The live tunnel that real storms lost, twice in about 20, was not looked for. `TestSiteRestart` requires that none is, and passes.

**Fix** (`lighthouse/callers.go`). The wrong assumption was that the caller must decide alone. Every caller asks a lighthouse first, so that knows how many there are. A Laneway lighthouse keeps a leaky bucket of queries for each host, and its reply to a Laneway says:

| Queries of late | The caller | Result, in simulation |
|---|---|---|
| Up to 3 | Goes wide at 2 s, as with no lighthouse, unless the host may be behind a NAT. There it only took 55 more sessions | With seven paths dead, none of 12 seeds takes over 3 s, against 34 of 40 |
| From 32, for a Nebula | Sends one copy in 450 ms, two in three from the pool | The hub hears 1,311 handshake messages, against 3,476, and 2,116 from Nebulas. All meet in 4.8 s, and Nebulas in 4.6 |

**Left.** A Nebula lighthouse says nothing, and then all is as before. A caller of a popular Nebula whose first message is lost waits 0.5 s, not 0.1.

A call to a lighthouse or relay is always so patient, even while data waits for it. A host that restarted behind a NAT, with four to seven paths dead, took 9 s to reach its lighthouse ([seed 436677](../checks/recorded-chaos.md)).
Widening those calls was rejected, by reading: when a site restarts, each of 900 hosts would cost a slow Nebula lighthouse 60 more key exchanges.

**Tests.** `TestCalmFirstContactPassesDeadPaths` and `TestSlowNebulaHubHearsNoMoreFromUsThanFromNebulas`.

## Fixed for a Nebula lighthouse

"Any change to the number of copies makes one of the two worse" holds only for copies of message 1. A probe costs Nebula no key exchange. So a calm caller now sends probes in the wide rounds, and message 1 follows by the first port that is answered (`dial/probes.go`).

| Dead paths of eight, each direction hashed apart | 3 | 4 | 6 | 7 |
|---|---|---|---|---|
| First contacts with a Nebula over 3 s, of 100 simulated | 5 | 22 | 67 | 93 |
| With one index for all probes, which a Laneway answers once in 20 ms, and so does the simulated Nebula | 1 | 4 | 31 | 77 |
| With one for each port | 0 | 0 | 5 | 39 |

**Cost.** A host that is silent for 2.5 s is sent 59 probes by each such caller.

**Test.** `TestFirstContactByANebulaLighthousePassesDeadPaths`.

**Still open.** 65 ports often miss one in 64, and a peer that sends no recv_errors is not helped. `TestFirstContactByANebulaLighthouseFindsTheLastPath` is an expected failure.
