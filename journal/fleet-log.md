# The fleet's log

## The problem

A revocation, a grant of `admin` and a new CA each logged only "A policy is in force", on the authority's standard output. Tokens logged nothing, nobody was named, and old rules were not kept. Studios' audits ask for that record.

It must not disagree with the database, must outlast a restore as the changes do, and must not slow a crowd of joins.

## Where it is kept

| Option | Against it |
|---|---|
| A file beside the database | A crash parts the two, and several authorities would each have a part |
| A table of its own, in backups only | A restore gets the changes back from the ledgers, and loses who made them |
| A table of its own, in the ledgers too | A new format of the database, which the last release refuses. An authority could not go back, nor share PostgreSQL with an older one during an upgrade |
| A row for each entry | One more row for each join, to write, seal, send and store |
| **A row of `settings` for each transaction** | The table's name no longer fits, and reading the log scans it |

So there is no migration of the schema. The last release hands such a row to the ledgers and reads none, and an old lighthouse stores it like any other. Its backups do leave the rows out.
The row is the last of its transaction, and so has a later number than the one that a command waits for. That is safe, since only a ledger's last page proves anything, and a page is read between transactions.

## Who writes it

Calls in each command would miss some: the directory's import, `init`, `cert sign` and the revocation of a key that turns up late all change rights. So `PutHost`, `PutToken` and `PutTrust` compare the old row with the new, and log the difference if the transaction has an actor.
A merge has none, as the ledger brings the entries that were made at the time. Only the rules are logged by their command, which has the diff.

The actor is the command's own word. Anybody who can run it can write to the database, and holds the CA's key, so a chain of hashes would prove nothing without a copy elsewhere.

## How long

The first design kept everything in the ledgers. But each start of an authority has every ledger handed back and filled again, and a farm that starts 1,000 spot hosts a day, one at a time, would have 400,000 rows there after 400 days.
So a ledger has a row for 30 days, or 3 if it has only the joins of ephemeral hosts, and the database for 400. A restore from an older backup than that leaves a gap.

## What came before

An older authority wrote no log, but its rows date the latest join, revocation and change of groups of each host, and the latest rules.

Writing those into the log once would write them again after each restore of an old backup, with other IDs. So `fleet log` works them out as it reads, and leaves out those that an entry accounts for. That also covers a time in which the authority had gone back to the last release.
They go as their rows do: an ephemeral host's join with the host, and a change of groups with the next. 74acca17 dates no join, so its entries say that the time is that of the last certificate.

## Measured

`BenchmarkCrowd` had 9,500 hosts join at one instant, which is what its process had files for. The crowd, the authority and PostgreSQL shared four cores of a busy VM, with under 0.1% of steal. Old and new ran in turn.

| Seconds until all have joined | With no log | With it |
|---|---|---|
| SQLite | 24.2, 12.6, 11.7 | 10.0, 7.2, 8.0 |
| PostgreSQL | 13.9, 9.0, 12.6 | 12.6, 14.3, 10.0 |

The log cannot make joins faster, so the noise is about 4 s, and any cost is below that. By count it is one statement for each group of joins, and about 170 bytes for each host.
