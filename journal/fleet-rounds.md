# Rounds, and what confirms a change

## The problem

One fault at a time lost nothing in 186 faults. But a tester, a model, showed over a dozen ways in which a restore, a failover or the move to PostgreSQL lost a confirmed change, or waited for ever. They had three causes:
"caught up" was one process's memory, a command succeeded when its wait ended, and an old database judged the lighthouse that it needed.

## The design

A change is *confirmed* once the database and one ledger have it. A *round* is one catching up: every lighthouse hands its whole ledger back, and nothing is granted until then. One writer and all readers always overlap.
Both are kept in the database, so they go back with it, every authority and command sees the same, and each check is in the transaction that it guards.

| An authority that has | Does |
|---|---|
| No ledger | Signs nothing, but for a revocation in a database that is not known to be old |
| One, and knows that its database was old, or [lacks another that can confirm](bugs/stale-ledger-vouches-for-a-snapshot.md) | Publishes, and tells no host with an empty reply that its policy is the newest |
| Each that can confirm, and no such sign | Publishes and answers as usual, and confirms revocations |
| All | Grants |

The set of lighthouses changes too. An old database knows only the earlier ones, so a new one counts once an earlier ledger has stored its beginning.

## Options

These were weighed, and the last of each kind was built.

| Option | Against it |
|---|---|
| Majorities to confirm and to catch up | They would spare a fleet with three lighthouses the wait for a dead one. But a backup has an old list of lighthouses, whose majority need not overlap the present one's. With two they are worse |
| **One to confirm, all to catch up** | After a restart, a dead lighthouse stops grants until it is revoked or waived |
| A position that the database has had counts as an answer | A ledger that is being filled again is at such a position, and holds later rows |
| The round's ID in each request | 0.2.0 lighthouses would need a second way |
| **Always hand back, and a short page is the last** | About 1 s at each start. The messages did not change |
| Sign nothing until the round is over | Revocations wait, and a lighthouse cannot learn a new address |
| **Publish after one ledger** | An old database can sign a higher serial, which [hosts must guard against](bugs/higher-serial-drops-a-revocation.md) |

## Measured

On 4 cores of a busy machine, with `BenchmarkFleet` at 900 hosts, three runs each, alternately. "After" also has [the fixes to hosts' rights](fleet-rights.md).

| Seconds | Before | After |
|---|---|---|
| A crowd of joins, SQLite | 2.2 to 2.5 | 2.4 to 2.8 |
| The same, PostgreSQL | 4.2 to 4.9 | 4.2 to 6.2 |
| `revoke`, SQLite | 0.39 to 0.52 | 0.42 to 0.46 |
| The same, PostgreSQL | 0.45 to 0.66 | 0.57 to 0.66 |

With 9,000 hosts on record, a restarted authority granted after 0.8 to 1.0 s, and confirmed after 1.5 to 2.0 s. After a restore that took 1.5 and 2.3 s on SQLite, and 2.9 and 3.9 s on PostgreSQL.

The tester's `ledger-chaos` was made harsher: two sequences of faults at once, commands right through each restore, snapshots, and running hosts with certificates of 40 s. It keeps the loss of a lighthouse's disk apart from that of the database.
In three runs of 120 s, with 106 faults of which 27 took the database back, none of 729 joins, 203 revocations and 80 withdrawals that were confirmed was lost.
`TestAFleetOfTheLastReleaseIsUpgradedAndRestoredHalfway` opens what the real 0.2.0 wrote, and keeps its lighthouse and host.

After the later fixes to groups and rounds, a like variant ran four times for 120 s, half on PostgreSQL, with three running hosts whose groups kept changing. None of 560 joins, 157 revocations and 266 changes of groups that were confirmed was lost, and no running host was revoked or left cut off.

Under the race detector the commands' tests time out on their 10 s waits for a ledger: 5 tests on two cores, and over 20 on one. On three, all passed, with no race.
That run took 520 s of CPU, half of it in the stores' transactions, of which the authorities' writes were the largest part. No loop stood out, so we take the timeouts for a shortage of CPU.

## Limits

- A snapshot from before any lighthouse kept a ledger, or from while all were waived, waits for none. A ledger that comes later begins a round.
- A ledger that goes back with the database in [a disk's snapshot](bugs/snapshot-before-a-lighthouse-grants.md) cannot be told from a sound one, nor can an emptied one beside a snapshot.
- Two databases of one fleet are kept apart by [a ballot](bugs/two-databases-both-grant.md).
