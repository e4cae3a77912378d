# `TestFirewallDifferential` excused a broken firewall

**Found by** the `operator3` tester, a model, with a mutant.

**How it showed.** A firewall that dropped known TCP flows at each reload passed, with 292 verdicts unlike Nebula's in place of 249. It failed at b7a7fb0.

**Cause.** The allowance for the documented differences covered any refusal of a known flow after a reload.

**Fix.** The seed is fixed, so the test also wants exactly 249.

**Test.** The mutant fails it.
