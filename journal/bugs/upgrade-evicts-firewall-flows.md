# Each upgrade of a nearly full firewall lost a few more flows

**Found by** a tester, which is a model, with no script: with 400,000 flows, each upgrade lost 10 to 19.

**Cause.** A flow has two buckets, and evicts another if both are full. The successor hashes with a new seed, so flows that all had room met again in other buckets.

**First fix.** While inheriting into a table that cannot grow, a flow that finds both buckets full moves one of their 16 occupants to its other bucket. Handing the seed over would not
have helped an upgrade from an older release, and the order of insertion differs anyway.

That left a table that is full to the last few percent. Under a new seed some shards are given more flows than they have slots, so no search for room can help.

**Fix.** The seed and the shards' sizes are handed over, and each flow says which of its two buckets it had. The successor's table is then the same, with no search. So is the one rebuilt after a failed upgrade.
The seed and a cuckoo search would do too. That was not built: in a full table each failed search reads a whole shard, and some would fall in the pause.

**Limit.** 0.2.0 hands over no seed, so the one upgrade from it has only the first fix.

**Tests.** `TestATableThreeQuartersFullIsInheritedWhole` and `TestAFullTableIsInheritedWhole`, in `internal/firewall`.
