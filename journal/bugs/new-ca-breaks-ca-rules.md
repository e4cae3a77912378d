# A new CA shut every port that a `ca_name` or `ca_sha` rule had opened

**Found by** the `operator2` tester, a model. Script: `operator2-new-ca-breaks-ca-name-rules`.

**How it showed.** The script exited 0, and a port with `ca_name: "Laneway CA"` was dead on every host.

**Cause.** The new CA was named by its date, and nothing looked at the rules.

**Fix.** It keeps the old name. Before anything is sent, a host whose configuration has the old CA's fingerprint and not the new one's stops the script. That does not compare rule with rule.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestANewCAKeepsOtherCAsAndRulesThatNameTheOldOne` holds the lesson.
