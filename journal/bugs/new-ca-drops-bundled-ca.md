# A new CA dropped another site's CA that was bundled in `ca.crt`

**Found by** the `operator3` tester, a model. Script: `operator3-new-ca-drops-bundled-ca`.

**How it showed.** The script exited 0, and the other site was cut off. By reading, it also went on when only one `ca_sha` rule of two had its twin.

**Cause.** It took all of `ca.crt` for the CA to retire, and one mention of the new fingerprint for enough.

**Fix.** It refuses a `ca.crt` with several CAs, and wants as many rules with the new fingerprint as with the old.

**Test.** Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAKeepsOtherCAsAndRulesThatNameTheOldOne` holds the lesson.
