# After `block`, three of the manual's steps exited 0 without their result

**Found by** the `vblock` tester, a model, in ea6eb9a, which made a revocation send the blocklist alone. Promises O22, O24.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `vblock-restore-undoes-trust` | After "Backups", a removed CA was trusted again | A host that got only the blocklist counts as updated last, and its stale `trust.yml` was taken | The recipe fails if the two differ |
| `vblock-readmission-exits-0`, `vblock-demotion-cuts-off` | The host was cut off | It had missed a certificate, and `block` sends none | Both steps now update that host too |
| `vblock-backups-drops-revocation` | An entry was dropped unnamed | Only entries with a certificate in the directory were compared, and only at the end | The two texts are compared at once |

The tester proposed `update $(hosts)` for the second row. That would again override certificates that were changed by hand.

**Test.** A test of the scripts. The second row changes only prose, and has none.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestABackupFromBeforeANewCAGetsItsKey` holds the lesson.
