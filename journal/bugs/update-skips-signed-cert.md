# `update` exited 0 and did not send a certificate that was signed again

**Found by** the `operator2` tester, a model. Script: `operator2-update-skips-signed-cert`.

**How it showed.** A host's `.crt` was replaced with `cert sign`. It ran on with the old one until any host was renewed.

**Cause.** Certificates were sent only once the directory had a `replaced.pem`.

**Fix.** The `.crt` is always sent. The daemon may run with either certificate of a file that has both versions, where the check had asked for the first.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostThatLosesAGroupCannotGetItBack` holds the lesson.
