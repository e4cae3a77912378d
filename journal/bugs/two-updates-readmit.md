# A slow `update` undid a later revocation

**Found by** the `operator2` tester, a model. Script: `operator2-two-updates-readmit`.

**How it showed.** An `update` whose copy took 8 s installed its blocklist over the one that a revocation had sent meanwhile. Both exited 0.

**Cause.** It read the lists and checked the host's record before the copy, and nothing kept another `update` out.

**Fix.** `each` holds `update.lock` from start to end. The cost is that a revocation waits for a running `update`, and says so.

**Test.** A test of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestNothingLowersAHostsSerial` holds the lesson.
