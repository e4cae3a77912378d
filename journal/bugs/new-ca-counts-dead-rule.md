# The script for a new CA counted a rule that matches nobody

**Found by** the `ops2` tester, a model: `ops2-new-ca-counts-dead-rule`. No release has that check.

**How it showed.** Asked to add the new fingerprint, the operator wrote `ca_sha: [OLD, NEW]`. The script exited 0, and nobody reached the host.

**Cause.** It counted the fingerprint wherever it stood.

**Fix.** The new one counts only as the whole value of a `ca_sha`. The same tester read that Backups missed a fingerprint written with colons, and it now takes those too.

**Tests.** Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAKeepsOtherCAsAndRulesThatNameTheOldOne` holds the lesson.
