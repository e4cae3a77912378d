# A typo that was called ignored took a host out of its fleet

**Found by** a tester, a model. Script: `t-operator-ignored-typo-leaves-the-fleet`.

**How it showed.** With `shared_rules:false` under `fleet:` in a later file, a reload exited 0, and no more revocations came.

**Cause.** The merge let that text replace the whole section, with `fleet.policy`.

**Fix.** In the sections that only Laneway reads, the map stays, and the mistake is warned of. Nebula's sections merge as Nebula's do.

**Test.** `TestAMistypedSectionTakesNoHostOutOfItsFleet`.
