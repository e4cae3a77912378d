# Where only the listen port passes, a tunnel with Nebula did not find its backup link

**Found by** the `core4` tester, a model: `core4-acl-keeps-nebula-off-the-backup`. Promises N6, H3. Release b7a7fb0 has it too.

**How it showed.** An ACL admitted only 4242 to 4242, and the first of two numbered links died. Flows stalled for 6 s, until a new handshake.

**Cause.** A search gives each pair of addresses the pool's next port. The listen port had had its turn before backups were admitted. The port in use was tried by other next hops, but not from our other addresses.

**Fix.** From the second round it is tried from those too. The script stalls for 0.3 s, also over IPv6 or with no recv_errors.

**Test.** `TestABackupIsFoundWhereOnlyTheListenPortPasses` (package compat). It failed before.
