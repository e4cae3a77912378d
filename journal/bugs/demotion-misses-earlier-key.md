# A demoted host was an admin again with its earlier key

**Found by** a tester, a model. Script: `policy-demotion-misses-earlier-key`.

**How it showed.** A machine that had once had a new key was demoted, went back to its earlier files, and reached the admins' port.

**Cause.** `fleet groups` changed the latest key alone.

**Fix.** It writes its grant into every key of the machine. Each that has joined gets a new certificate. `cert sign` does the same to a machine that has joined.

**Tried or considered.** [The design](../fleet-rights.md) has the options that were dropped.

**Test.** `TestADemotionCoversEveryKeyOfTheMachine`, `TestANewKeyWithFewerGroupsDemotesTheMachine`.
