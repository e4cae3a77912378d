# Two entries on one line were renewed

**Found by** a tester, a model. Script: `t3-glued-entries-are-renewed`.

**How it showed.** The daemon blocked both hosts. `cert renew --blocklist` renewed both, and the fleet took neither for revoked.

**Cause.** Only the daemon split an entry of 128 digits.

**Fix.** The commands use the same function. They keep the whole entry too, as it may be a post-quantum certificate's.

**Test.** `TestTwoEntriesOnOneLineAreBothObeyed`.
