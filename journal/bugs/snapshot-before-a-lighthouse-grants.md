# Open: a machine's snapshot from before a lighthouse grants too soon

> **Open: someone is let in.** If the first machine's whole disk goes back to before another lighthouse existed, a withdrawn token works and an address can go twice, until another host calls it.

**Found by** a tester, a model: `v2-machine-snapshot-vouches-for-itself`. It is what [that script's fix](round-misses-a-later-lighthouse.md) left. 0.2.0 has it too.

**How it shows.** The first machine's database and ledger go back together, to before another lighthouse existed. Until that lighthouse or a host with a later policy calls, the authority grants: a withdrawn token works, and an address can go twice.

**Cause.** Nothing on the machine knows of the other lighthouse, so its own old ledger ends [the round](../fleet-rounds.md).

**Fixed for restored files.** A ledger notes the birth time of its file, or else the inode. After `cp`, `tar` or `rsync` into a new file it differs, and the ledger says that it is a copy.
Its rows are merged, but it vouches for nothing until it has been filled again. A fleet with no other ledger then needs `--trust-database`, also after a mere move of both to another disk.

**Fixed while any host that knows is running.** If no ledger from another machine has vouched, the authority listens for as long as it was down, up to 7 s, in which every running host calls.
A fixed wait was dropped, as it would slow each plain restart.

**What is left** is a snapshot of the disk itself, or files overwritten in place, while every machine that knows more is off or cut off. That cannot be fixed.
The machine's state and all that it hears are then the same as if it had only been switched off, and a fleet with one lighthouse must return from that by itself.

**Tests.** `TestALedgerThatIsRestoredWithTheDatabaseDoesNotVouchForIt` and `TestAMachineThatVouchesForItselfListensForOthersFirst`. `TestASnapshotFromBeforeALighthouseGrantsNothing` shows the rest, as an expected failure.
