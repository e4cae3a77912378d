# Behind a port ACL, a tunnel stayed on its backup link

**Found by** a tester (a model): `core3-port-acl-link-never-returns`. Release b7a7fb0 has it too.

**How it showed.** The network admitted only `listen.port` to `listen.port`. After a 5 s outage of the first link, traffic was still on the backup 25 s later.

**Cause.** A cheaper pair is tried on paths drawn as for lanes, and those never include the primary path, the only one that passed.

**Fix.** Each round of trials of the primary path's pair includes that path. It costs one more probe every 2 s. The script returns within 1 s.

**Test.** `TestTunnelLeavesItsBackupLinkWhereOnlyListenPortsPass` failed before.
