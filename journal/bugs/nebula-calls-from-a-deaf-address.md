# Partly open: a Nebula that called from a deaf address heard no reply

> **Open: traffic stays down.** A Nebula can call from an address that does not receive. Move its default route.

**Found by** the model that worked on [the stale alias](restarted-nebula-gets-a-stale-alias.md). Release b7a7fb0 has it too.

**How it showed.** A tunnel had left a Nebula's first address, which could send but not receive. The Nebula restarted and called us, and its first ping was answered after 12 s.

**Cause.** Nebula leaves its source address to the kernel, and a reply went only to a call's source.

**Fix.** If the old tunnel knows that source as an alias, a call that is still repeated after 250 ms is answered on the old tunnel's path too. Such a Nebula can now also renew.

**Still open.** The fix does nothing where no tunnel is left, as at first contact or after our own restart. Replying to all of a caller's known addresses was rejected, by reading:
they are unproved and may be a stranger's, and a copy of a call can be replayed.

**Tests.** `TestARestartedNebulaIsAnsweredThoughItCallsFromADeafAddress` (e2e) failed before. `TestAFirstCallFromANebulasDeafAddressIsAnswered` is an expected failure.
