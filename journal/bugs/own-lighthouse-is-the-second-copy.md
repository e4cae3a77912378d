# Both copies of a change were on one disk

**Found by** a tester, which is a model. Script: `ledger-own-lighthouse-is-the-second-copy`.

**How it showed.** The first machine, an authority and a lighthouse, was lost. A confirmed join, withdrawal and revocation went with it, and nothing said so.

**Cause.** Any ledger confirmed, and an emptied one counted as an answer.

**Fix.** A ledger on the database's machine counts only if there is no other. After a restore an emptied ledger needs `--trust-database`, unless it is that one and another is whole. The script needs its join to succeed with the other lighthouse off, so it can no longer be set up. A copy that allows the refusal fails on 0.2.0, and passes now.

**Tried or considered.** A machine ID in the request would be missing from 0.2.0, and the same in clones. Addresses decide: the machine's own, those that it advertises, and PostgreSQL's. A lighthouse in a container with its own address passes for another machine.

**Cost.** In the manual's layout, the second lighthouse must be up for any change.

**Test.** `TestALighthouseBesideTheDatabaseIsNoSecondCopy`, `TestWhoseCopyConfirmsAChange`.
