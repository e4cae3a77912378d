# Behind a port ACL, a tunnel went back to a lossy link

**Found by** a tester (a model) that was given [the fix](port-acl-keeps-a-backup-link.md) which caused it: `vlanes-port-acl-returns-to-lossy-link`. No release has it.

**How it showed.** The first link lost 15%, and the backup was clean. The tunnel left, came back, and stayed for a minute: 2,242 of 32,000 datagrams lost, against 34 with b7a7fb0.

**Cause.** The primary path was tried every 2 s, and 13 answers in a row moved the base to it. At that loss, one try in eight passes.
Why the tunnel then stayed was not traced. Lost trials raise the loss that counts as usual, which may explain it.

**Fix.** That path must answer over 110 probes in a row. The script lost 5 to 28 in three runs, and never went back.

**Rejected.** A hold-down after a verdict of loss. Two trials lost by chance replace that verdict, and a link that has been mended would have to wait.

**Cost.** A return by that path takes nine runs of probes, a timeout apart, where it took one.

**Unchanged.** With no ACL, the tester saw a tunnel stay on a link that loses 10 to 30% on every port, as b7a7fb0 does. That is [an open bug](lossy-link-is-not-left.md).

**Test.** `TestTunnelLeavesItsBackupLinkWhereOnlyListenPortsPass` brings the link back lossy at first, and failed before.
