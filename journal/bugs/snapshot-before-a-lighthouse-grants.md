# Open: a machine's snapshot from before a lighthouse grants too soon

**Found by** a tester, a model: `v2-machine-snapshot-vouches-for-itself`. It is what [that script's fix](round-misses-a-later-lighthouse.md) left. 0.2.0 has it too.

**How it shows.** The first machine's database and ledger go back together, to before another lighthouse existed. Until that lighthouse or a host with a later policy calls, the authority grants: a withdrawn token works, and an address can go twice.

**Cause.** Nothing on the machine knows of the other lighthouse, so its own old ledger ends [the round](../fleet-rounds.md).

**Not tried.** A wait for hosts after every start would slow each fleet with one lighthouse, and would not help while the hosts are off.

**Test.** `TestASnapshotFromBeforeALighthouseGrantsNothing`, as an expected failure.
