# After a restore, a host's old policy undid `fleet trust`

**Found by** a tester, which is a model, before any release had it. Script: `v2-stale-laptop-drops-a-trusted-ca`.

**How it showed.** A partner's CA was dropped, a laptop went off, and the CA was trusted again. An earlier backup was restored and caught up. When the laptop handed back its policy, every host dropped the CA.

**Cause.** A policy listed the dropped CAs without a time, and `MergePolicy` took each drop for news. Unlike a revocation, a drop can be undone.

**Fix.** Each foreign CA has the time at which it was added, and each drop its own, in the policy too. The later wins, for a ledger's row as for a policy. A command's time is put after the one that it undoes, whatever the clock says.

**Tried or considered.** With one time for the whole trust, any change after a restore would outrank a drop that only the hosts remember.

**Cost.** About 35 bytes of a policy for each dropped CA.

**Test.** `TestAnOldPolicyDropsNoCAThatWasTrustedAgain`, `TestTheLaterOfAddingAndDroppingACAWins`.
