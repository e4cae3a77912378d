# Authorities on two copies of the database both granted

**Found by** a model, by reading: it was a stated limit of [the rounds](../fleet-rounds.md). 0.2.0 has it too.

**How it showed.** A backup was started beside the live authority, or PostgreSQL had two primaries. Both lighthouses answered the new one, and one went back to the old. Each authority then had a ledger to confirm with, and a token for one host admitted two.

**Causes.**

1. A round left no trace in the ledgers, so the old authority could not tell that its lighthouse had been away.
2. A ledger's position is 0 after it has handed back. If it then reached the other authority, that one overwrote its rows unread.
3. A join that had waited in vain at the old authority was confirmed when it was repeated after the merge, though its address, name or token had gone to another host.

**Fix.** The rounds had the quorums of Paxos, all to read and one to write, but not its promise.

1. Each round writes a ballot, and ends once every ledger has stored that. A database that is handed a higher one begins another round.
2. On a new connection, a ledger that is behind what it had stored hands back again.
3. An unfinished join is checked for rivals as it is repeated.

`token withdraw` now succeeds only once the round is over. No message changed, so this holds with 0.2.0 lighthouses.

**Cost.** One more exchange with each lighthouse in a round. While both authorities can be reached they may take turns.

**Limits.** `revoke` still succeeds with one ledger in a round that is not over, as it must beside a dead lighthouse. The other authority has it once that lighthouse, or a host with that policy, calls there.
An overtaken join keeps its row, which `fleet status` shows. `--trust-database` goes on without the promise.

**Tests.** Those in `fleetcmd/split_test.go`, first `TestOfTwoDatabasesOnlyOneGrants`.
