# Open: a failover that nobody can tell of blocks a promoted host

> **Open: traffic stays down.** After a database failover, a host that `cert sign` had just given a group is blocked if it is off, as is every lighthouse that stored the change. Start those lighthouses.

**Found by** a developer, a model. It is what [the fix for other failovers](restore-blocks-a-promoted-host.md) left.

**How it shows.** `cert sign` gives a joined host a group, and its file stays in the CA's directory. The database alone goes back. The host is off, as is every lighthouse that stored the change, and one that missed it answers. The sound certificate is blocked until the round ends and the host is renewed.

**Cause.** The authority cannot tell that file from one by which `nebula-cert` widens a host's rights.

**Tried.** Waiting for every lighthouse let the wider certificate in for as long as one was down. Keeping that out comes first.

**Considered.** Only `laneway` writes `issued.pem`, and only once the database has the certificate, so one there could be spared until the round ends. But the same failover can have lost a later `fleet groups`
that took the group back, which leaves nothing in the directory. The demoted certificate would then be admitted for as long as those lighthouses are off.

**Test.** `TestAFailoverBlocksNoCertificateThatOnlyAnAbsentLedgerExplains`, an expected failure.
