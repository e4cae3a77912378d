# A round ended without a lighthouse that a host's policy named

**Found by** a tester, which is a model, in [the rounds](../fleet-rounds.md) before their release. Scripts: `v2-retired-lighthouse-vouches`, `v2-machine-snapshot-vouches-for-itself`.

**How it showed.** An old ledger ended the round, while a lighthouse that had been added since was off. An address went twice, and a withdrawn token worked.

**Cause.** I had guessed that once a round is over no ledger has more, so a policy that came later began none. And a lighthouse was asked for its ledger before its policy.

**Fix.** The policy comes first. One that adds a lighthouse to the rules begins a round.

**Limit.** A machine whose database and ledger go back together grants until the first host with that policy calls, which takes up to 4 s.

**Test.** `TestAPolicyThatNamesAnotherLighthouseBeginsARound`.
