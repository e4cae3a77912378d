# A stalled disk held up revocations, and was counted as having them

**Found by** the `policy` tester, a model. Scripts: `policy-stalled-disk-stops-revocations` and `policy-revoke-counts-unstored-host`.

**How it showed.** With `fsync` stalled, a server took one policy and no more: the revoked host stayed in and newcomers stayed out. If the policy came by gossip, `revoke` counted the server before the write had ended.

**Cause.** The write ran on the goroutine that puts changes in force. A report paired the serial in force with the outcome of the last write that had ended.

**Fix.** One goroutine writes whatever is in force. A report says "stored" only of the very state that it names, and waits up to 1 s for that. `status` tells of a write that takes 5 s.
The same mistake was in two more places. A lighthouse wrote its ledger before it enforced. And a reload read and wrote its files on that goroutine, so it now takes a lock only to apply what it has read.
A state file that cannot be read is no longer replaced until the host is confirmed, as it may hold a newer policy.

**Wrong turns.** Moving only the agent's write, as the report proposed, would have left one SIGHUP enough to stop revocations again. The test sends it.

**Cost.** While a write is stalled, the host reports every second.

**Tests.** `TestAStalledDiskHoldsUpNoRevocationAndConfirmsNone` and `TestOnlyAConfirmedHostReplacesAStateThatItCannotRead`.
