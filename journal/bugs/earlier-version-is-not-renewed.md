# Of two versions, only the later was renewed in time

**Found by** a tester, a model. Script: `policy-earlier-version-is-not-renewed`.

**How it showed.** An online host's version 1 certificate expired beside a longer version 2. The host refused every policy, and could not start again.

**Cause.** `renewalIsDue`, and `fleet export` likewise, looked at the last certificate alone.

**Fix.** Both are renewed once either is due.

**Test.** `TestTheVersionThatEndsFirstTimesTheRenewal`.
