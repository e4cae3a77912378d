# Each upgrade of a nearly full firewall lost a few more flows

**Found by** a tester, which is a model, with no script: with 400,000 flows, each upgrade lost 10 to 19.

**Cause.** A flow has two buckets, and evicts another if both are full. The successor hashes with a new seed, so flows that all had room met again in other buckets.

**Fix.** While inheriting into a table that cannot grow, a flow that finds both buckets full moves one of their 16 occupants to its other bucket. Handing the seed over would not
have helped an upgrade from an older release, and the order of insertion differs anyway.

**Limit.** A table that is full to the last few percent can still lose some, as it does to any new flow.

**Test.** `TestATableThreeQuartersFullIsInheritedWhole` in `internal/firewall`.

**Still open.** `TestAFullTableIsInheritedWhole` shows what is left, as an expected failure.
