# "The old CA is retired" was untrue of Nebula hosts

**Found by** a tester, a model. Script: `admin-retired-ca-stays-at-nebula`.

**How it showed.** Hosts that got their file at both stops of `rotate-ca`, as it asked, went on admitting the old CA's certificates.

**Cause.** Both files must have both CAs, and nothing asked for a third.

**Fix.** After the last stage the command waits for the hosts as after the others, and names those that need one more export.

**Tried or considered.** Leaving the old CA out of the second file would cut a host off from the Nebulas that have yet to get theirs. Failing at the end would invite a second run, which begins another change of CA.

**Test.** `TestTheEndOfACAIsNotClaimedForHostsThatNeedAnExport`.
