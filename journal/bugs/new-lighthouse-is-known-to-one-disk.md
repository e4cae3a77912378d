# A new lighthouse was known only to the authority's disk

**Found by** a tester, which is a model, in [the rounds](../fleet-rounds.md) before their release. Script: `v2-new-lighthouse-is-known-to-one-disk`.

**How it showed.** A third lighthouse was added while the second was off, and confirmed changes. The first machine was lost, and the restore did not wait for the third. An address went twice, and a withdrawn token worked.

**Cause.** Two rules were each weighed alone. Any earlier ledger could tell of a new lighthouse, and a restore does without the one beside the database.

**Fix.** That ledger tells only of the first lighthouse elsewhere. A later one counts once a ledger that counts has its beginning.

**Cost.** A lighthouse that replaces a dead one confirms nothing until that is revoked or out of the rules.

**Test.** `TestWhoseCopyConfirmsAChange`.
