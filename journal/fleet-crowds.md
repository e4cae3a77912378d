# 10,000 hosts join at once

## The problem

A tester, a model, had 10,000 hosts join at one instant. 89 to 445 got in, while over 9,000 spent the token and an address.
Each join was a transaction with its own flush, in one queue with the authority's beat, which confirms joins. After 10 s there the beat called the database dead, and each retry was another write.

## Options

| Option | Result |
|---|---|
| Let 16 joins into the queue at once | The tester's trial: 8,856 to 10,000 in 37 s. Each still waits for its own flush |
| A savepoint for each join of a group | Two more statements each. Not needed: a join reads and refuses before it writes |
| **One goroutine commits 40 ms of joins and renewals at a time** | Below |

## What was changed

| Change | What it is for |
|---|---|
| Groups share a transaction, and one check that the ledgers have it | The flush, and about 20 queries for each host |
| The beat has queues of its own | Only the database can make it late |
| A repeated join is a read, and counts the token's hosts once in a round | It read every host's row, in the writers' turn |
| Past 5 s of queued work, by the measured cost, a host is refused at once | Nothing is spent on a host that will have given up. It keeps its connection |
| A request does not wait for its renewal | A revocation passes 10,000 renewals |
| SQLite's statements are parsed once, and a transaction remembers the rows that it has read | 21 statements for a join became 8 |
| PostgreSQL gets the writes between two reads in one round trip | 5 round trips for a host, from 9 |
| A connection remembers its key | A Diffie-Hellman exchange for each request |
| A sole authority that is catching up tells hosts to keep their connections | See the restart below |

They were built together, and only the last three were timed by themselves.

## Measured

The crowd plays hosts with the product's client, from one address. It shares four cores with the authority, one lighthouse and PostgreSQL, on a VM whose other cores were busy.
Times are in seconds, to the last host. The runs are of several builds as the work went on, and were not alternated with the old one but for the slow disk.

| | e3a2b90a | Now | Target |
|---|---|---|---|
| 10,000 joins, SQLite | Under 5% get in, by the tester | 10.1, 11.5, 12.1 and 13.7 | 15 |
| The same, PostgreSQL | Not run | 22.6 to 28.7, in six runs, and [since halved](#round-trips-on-postgresql) | 15 |
| 900 joins, with 10 ms for each flush | 808 get in, by 32 | 1.3 and 1.4 | 10 |
| A revocation reaches 10,000 | | 0.7 to 1.3 | 2 |
| 10,000 return to a restarted authority | | 6.7 and 8.9 on SQLite, and 8.8 on PostgreSQL | 15 |
| 9,000 renew at once | | 10.1 on SQLite, and 12.5 on PostgreSQL | 15 |
| A revocation meanwhile | | 0.9 and 0.7 | 2 |

The last two rows are one run of `BenchmarkCrowd`, whose process had files for no more than 9,000 hosts. In the best run on SQLite the authority used 16.5 s of CPU and the crowd 14.2, so four cores could not take less than 7.7 s. Half had joined by 7.4 s, and 90% by 9.6.

## Wrong guesses

- **The restart took 8 s or 20 s, by chance.** If the round outlasted the 3 s that a request waits, every host got a 503, closed its connection and shook hands again, which kept the round from ending. Since they stay, it has taken 7 to 9 s.
- **The remembered key gained nothing that could be seen**: 11.5 s before and 13.7 s after on SQLite, and 22.6 and 25.2 s on PostgreSQL, in one run each. The exchange is 5% of the profile, and the machine's noise was larger.
- **Fewer round trips gained little on one machine**: 22.8 s against 28.7 in one pair of runs, but 28.0 against 25.2 in another. They were kept for a server across a network, which was not timed.
- **PostgreSQL is not slow for the refusals.** A queue of 10 s, or hosts that wait as they are told, more than halved those, and took 22 and 23 s against 25.

## Round trips on PostgreSQL

Its statements took 5 s in all, by `pg_stat_statements`. But the joins of a group still asked one after another: for the key, the name twice and the address, and then wrote. On cores that the crowd's handshakes fill, a round trip took about 0.3 ms.
A profile then showed a larger cost beside that. Each request opened a transaction of its own to read its host, in four round trips, and those reads took 12.7 s of the authority's CPU where all writing took 8.0.

- **A group foresees its questions** (`store/foresight.go`). Two statements ask for 64 hosts' rows and names, and one survey of addresses serves the transaction. A name whose first label is in use is still asked for alone.
- **Waiting requests share a read** (`authority/reads.go`), up to 128 in one transaction. That begins after the group is taken, so no request sees an older state than it would have alone.

The two were built and timed together. `BenchmarkCrowd` had 9,500 hosts, which is what its process had files for. Old and new ran in turn, on four cores of a busy VM at raised priority, with the crowd and PostgreSQL on the same cores.

| Seconds | Before | After |
|---|---|---|
| All have joined | 21.2, 18.5, 20.0 | **10.4, 9.4, 10.1** |
| All have renewed | 13.0, 10.2, 19.7 | 6.6, 9.7, 6.8 |
| A revocation meanwhile | 0.5, 0.7, 1.0 | 0.8, 0.6, 0.5 |
| All are back after a restart, which is mostly TLS | 11.1, 9.3, 13.0 | 10.3, 11.0, 10.4 |

## At the full 10,000

`BenchmarkCrowd` now plays its hosts from a process for each 5,000, so the limit on open files no longer binds. The testers' `stress-fleet` has real programs in two namespaces.
In both, the crowd and PostgreSQL share the authority's four cores. All runs are of 7fb4d868's code, and are listed.

| Seconds, to the last host | SQLite | PostgreSQL | Target |
|---|---|---|---|
| **`BenchmarkCrowd`**: three at once and `BenchmarkFleet`, on separate cores of a VM of 32 vCPUs that ran nothing else | | | |
| 10,000 join | 14.5, 14.9, **15.1** | 12.6, 12.3, 12.6 | 15 |
| They renew | 10.9, 10.7, 10.3 | 10.0, 11.2, 10.2 | 15 |
| A revocation meanwhile | 1.3, 1.6, 1.8 | 1.1, 1.6, 1.4 | 2 |
| They return after a restart | 11.8, 12.0, 11.3 | 12.4, 12.3, 11.3 | 15 |
| **`stress-fleet`**: the databases in turn, as a busy VM grew quieter | | | |
| 10,000 join | 14.0, 10.7, 7.8 | **15.7**, 13.9, 8.0 | 15 |
| A revocation | 1.3, 0.9, 0.8 | 1.2, 0.9, 0.6 | 2 |
| They return after a SIGKILL | 11.7, 7.7, 5.9 | 11.7, 9.5, 8.8 | 15 |
| 900 join, with 10 ms for each flush | 1.7, 1.6, 1.7 | 2.0, 1.6, 1.4 | 10 |

Two runs of twelve missed 15 s, by 0.1 and 0.7. Every host got in each time, and `stress-fleet` found exactly 10,000 on record.
The same build took from 7.8 to 14.0 s with no steal, so a vCPU's speed here varies about twofold with its neighbours.

What stands in the way is CPU, and half of it is the crowd's: 17 to 22 s each for it and the authority. In one more run, of 11.8 s on SQLite, the authority used 18.5 s: 4.8 on TLS, 4.6 in the database, 1.3 on collecting garbage and 0.9 on hosts' proofs.
Plain X25519 in place of the hybrid with ML-KEM would save about 1.5 s of that, and a little more at the crowd. It was not tried, as a token's secret crosses that connection.

## Each command at 10,000

`BenchmarkFleet` runs the real agents, which verify, apply and store each policy, on the authority's cores. A time runs until the command returns, so it includes the last host's confirmation. Once each:

| Seconds | SQLite, 8 cores of the VM above | SQLite, 4 cores of a busy VM | PostgreSQL, the same |
|---|---|---|---|
| `token`, `token --replace`, `export` | 0.1 | 0.1 to 0.2 | 0.2 to 0.5 |
| `status`, `log`, `report` with no traffic | 0.4 to 0.5 | 0.4 to 0.6 | 0.4 to 0.6 |
| `policy --test` | 0.7 | 0.8 | 0.7 |
| `backup` | 2.2 | 2.3 | 1.8 |
| `revoke` | 2.8 | 5.7 | 4.6 |
| `groups` | 4.5 | 8.3 | 9.4 |
| `policy`, with new settings | 8.8 | 18.4 | 16.5 |
| `rotate-ca`, with its fixed wait of 15 | 31.5 | 45.5 | 43.3 |

The worst was settings, which [failed outright](fleet-settings.md#at-10000-hosts). The profile showed two needless scans too.
Once a host had been revoked, each beat read every name and address, for a plain `UNION`. And most commands decoded every report, to choose among keys when no machine had two. The first fell from 4% of the authority's and the commands' CPU to about 1%, and the second from 2% to none. Neither shows in the times.
