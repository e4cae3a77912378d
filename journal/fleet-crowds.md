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
