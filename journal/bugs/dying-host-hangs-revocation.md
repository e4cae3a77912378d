# One host that died during `update` held a revocation back from all later hosts

**Found by** the `operator2` tester, a model. Script: `operator2-dying-host-hangs-revocation`.

**How it showed.** A host dropped off the network while `update` was logged in. After 130 s the script still waited, and the next host had no blocklist.

**Cause.** `ssh` and `scp` had a timeout only for connecting.

**Fix.** Both have `ServerAliveInterval=10`, and so give up within 40 s.

**Test.** A test of the scripts asks OpenSSH for the options in force. Only the script makes a host die.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestJoinedHostsTalkAndARevocationReachesThemAll` holds the lesson.
