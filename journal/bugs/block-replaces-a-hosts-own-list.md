# `block` let in the hosts on a host's own blocklist

**Found by** the `ops3` tester, a model, by reading.

**How it showed.** A host had its own `/etc/laneway/blocklist.yml`, or an entry added there by hand. `block` or `update` replaced the file, passed on the reload's warning, and exited 0.

**Cause.** Nothing told such an entry from one that the directory had sent and since taken out.

**Fix.** The host keeps what it was last sent as `blocklist.yml.sent`. If its list has an entry that is neither there nor in the new one, nothing is installed, and the failure names the entries.

**Cost.** That host takes no revocation until its file is renamed, or the entries are added to the directory's. A host that an earlier `fleet.sh` updated has no record, so it must be sent the list once before that is shortened.

**Rejected.** Moving the entries to another file unasked. On a host with no record, one that was admitted again on purpose would stay shut out, with exit status 0.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostsOwnBlocklistAndCertificateStay` holds the lesson.
