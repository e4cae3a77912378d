# `regroup` undid a revocation or a change of CA that overlapped it

**Found by** the `vguard3` tester, by reading, and the `ops4` tester: `ops4-regroup-undoes-revocation`. Both are models.

**How it showed.** While `regroup` waited for the CA's passphrase, its host was revoked. The host then got a certificate that was on no list, and counted as live.
Across a change of CA, `regroup` saved a certificate of the old one.

**Cause.** It checked the host before it took the directory's lock.

**Fix.** Under the lock it checks again, and fails if the CA or the host's `.crt` has changed. It cannot hold the lock throughout: `cert sign` takes it too, and a revocation would wait for the passphrase.

**Test.** A test of the scripts, in `packaging`.

The scripts and their tests have since given way to [the fleet commands](../fleet-authority.md), where `TestRevocationCoversEveryCertificateOfTheHost` holds the lesson.
