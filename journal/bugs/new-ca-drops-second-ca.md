# A new CA dropped every other CA that the hosts trusted

**Found by** the `operator2` tester, a model. Script: `operator2-new-ca-drops-second-ca`.

**How it showed.** `pki.ca` was a bundle of two CAs. The script exited 0, and the other CA's host was cut off.

**Cause.** `trust.yml` overrides `pki.ca`, and was written from `ca.crt` alone.

**Fix.** It also holds the CAs of `other-cas.pem`, and is not written while any host that can be asked trusts a different set. A check at installation would come too late:
the failed script would leave a `trust.yml` for the next revocation to send.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAKeepsOtherCAsAndRulesThatNameTheOldOne` holds the lesson.
