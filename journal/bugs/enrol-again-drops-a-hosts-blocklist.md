# Enrolling a host again dropped the blocklist in its `config.yml`

**Found by** the `ops4` tester, a model: `ops4-enrol-again-drops-a-hosts-blocklist`.

**How it showed.** A host had been given `pki.blocklist` by hand. Enrolment ran again with more names and exited 0, and the blocked host was back in.

**Cause.** Only `blocklist.yml` was checked for entries of the host's own.

**Fix.** `config.yml` gets the same check when it is sent. The fingerprints in `ca_sha` rules are left out of it.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestAHostsOwnBlocklistAndCertificateStay` holds the lesson.
