# Keepalives in place of standby paths

## The problem

Only a host behind a NAT can open a path in it. If its one path from a lighthouse dies while it is idle, nobody can tell it so.
It used to keep up to three standby paths open. A host with light traffic to one peer then held 5 sessions, against a target of 2, and the standby paths could all be dead too.

## The design

After 1.5 s of silence, a host that may be filtered asks each Laneway in `static_host_map` for an echo (`mesh/reachable.go`). A miss starts a narrow search, and then full ones with back-off.
The datagram is a bare header with a nonce, so that a lighthouse's data threads can answer it. It is not authenticated, so the reply goes only where the tunnel leads.

Keepalives alone did not cure a NAT's new address: a stream into it still waited for up to 28 s. The host now also dials a lost lighthouse at once.

## Figures

All are from the simulation.

| Case | Standby paths | Keepalives |
|---|---|---|
| Sessions, with one lighthouse and light traffic to one peer | 5 | 2 |
| An idle host and one dead path: runs of 100 that miss 3 s | 1 | 0 |
| The time to resume there | 0.5 s, behind NATs | 0.4 to 1.6 s, behind a stateful firewall |
| A NAT's address changes in an outage, worst of 40 seeds | Up to `lighthouse.interval` | 2.64 s |
| An idle host and seven paths of eight dead: misses of 50, if the NAT keeps ports | 33 | 25 |
| The same, if it changes them | 37 | **42** |

The last two rows were measured before a fix to the search's width. Under light traffic with seven paths dead, 4 and 17 runs of 40 miss, about as before.

## What is left

- An idle host costs 60 to 80 datagrams a minute. By arithmetic, a lighthouse of 10,000 such hosts answers 6,700 a second. That was not run.
- `relay-pings`, and a NAT that is really full, were not measured again.
- The new datagram has no fuzz target of its own.
- `TestStallsTakeNoMoreNATSessions` fails on seed 4, with 25 sessions for 24, before this change too.

## Why it was taken back

The code is in `experiments/unfinished/nat-keepalives.patch`. A model that wrote none of it found these by reading. None was reproduced, but the 3 s promise comes before the budget of sessions.

- A lighthouse of da8302b sends no reflection, so an idle host has neither keepalives nor standby paths.
- Only the periodic check starts keepalives, so none goes for about 5 s after a handshake or an upgrade.
- Their timer outlives its tunnel by 1.5 s, and the redial depends on that.
- `toPool` is not handed over, so after an upgrade a firewall could pass for an open host.

## Looked at again: the spares stay, with half the punches

The three sessions above the target are exactly the spare paths, and they are what keeps the promise. These are 200 simulated runs each of `TestIdlePathIntoANATIsLeftThoughTheLighthousesIsDeadToo`.

| Spare paths | Sessions | Over 3 s |
|---|---|---|
| 0 | 2 | 200 |
| 1 | 3 | 20 |
| **3** | **5** | **0** |

Keepalives were turned down again, by reading. Their first fault can be mended only by keeping spare paths too, for da8302b. And when a lighthouse stops, each idle host would search for it with some 40 sessions, where now it takes none.

The spares were punched at every check, 5.5 s apart, though lanes trust a NAT to keep a session for 14 s. They now go at every second check.
That took `relay-pings` from 1.33 to **0.83**, in three runs of each. A capture at the relay has the rest:

| For the two hosts | Datagrams | Every | For each ping |
|---|---|---|---|
| Punches of spare paths | 6 | 11 s | 0.55 |
| Updates to the lighthouse, which is the relay, and its answers | 4 | 10 s | 0.4 |
| A new try at a direct path: queries, notices, tests and their reports | About 30 | It came once, near 60 s | |

So the steady figure is 0.95, and none of it is caused by a ping. The case's 12 s do not include the last row. Over seconds 44 to 88, two runs gave 1.7 and 2.2.
