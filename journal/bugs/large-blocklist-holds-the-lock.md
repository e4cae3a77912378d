# A large blocklist held the database's lock

**Found by** a model, in a run of the fleet's tests under the race detector.

**How it showed.** With a blocklist of megabytes, an authority's write took longer than the second between two, so commands and joins waited for the lock.

**Cause.** Every write decoded the row of entries that have no certificate, and encoded the whole policy to see whether it had changed.

**Fix.** The store keeps that row decoded, by the number of its last change, which no rollback or restore gives out again. `Says` compares the lists, and encodes only the rest.

**Tests.** `TestALargeBlocklistIsDecodedOncePerChange` and `TestSaysDoesNotEncodeTheBlocklist`. They count allocations, and so do not depend on the machine's speed.
