# Renewal in a restored directory gave a revoked host a fresh certificate

**Found by** the `operator2` tester, a model. Script: `operator2-restored-renewal-readmits`.

**How it showed.** After a restore the live hosts refused `update`, but the revoked one took a certificate that was on no blocklist, and all admitted it. By reading, `enrol` gave a new host the older blocklist.

**Cause.** Each host was asked only about itself. A revoked host is not updated, so it is never ahead of the backup, and a new one has no record.

**Fix.** `update` first asks every host named, and sends no certificate if one is ahead. `enrol` asks all the hosts, and then does nothing.
That missed `update` of the revoked host alone. So if five hosts or fewer are named, it also asks the live ones among the first five `.crt` files.

**Cost.** One more SSH call for each host, before the first gets a revocation, and 5 s for each that is off. `update` is [still unguarded](restored-directory-readmits.md) if all that it asks are off or missed the revocation. Choosing the five took 0.5 s among 900 hosts. Asking the whole fleet would make each call take minutes.

**Test.** Tests of the scripts.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestARestoredAuthorityCatchesUpBeforeItSigns` holds the lesson.
