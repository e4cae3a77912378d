# A certificate that had once been blocked was left in use

**Found by** a tester, a model, that was given two new fixes to break: `v1-granted-group-stays-blocked` and `v1-restore-locks-promoted-host-out`. No release has it.

**How it showed.** `nebula-cert` gave a host one more group, and `fleet groups` then granted it. The host's fresh export was refused by every member, though no policy blocked it. A restore with a late lighthouse did the same to a promoted member.

**Cause.** Two fixes disagreed. The authority derived some entries of the blocklist from a host's grant, so that they could leave it again. Hosts never drop an entry, lest a restored database undo a revocation.

**Fix.** The row notes each certificate that has been blocked for its groups. Such a one is due for renewal, so a member is sent another at once, and `export` signs another.

**Rejected.** Storing such an entry as a real block would shut the host out for good, on the word of an old copy of its row. Letting a policy unblock would bring back what the hosts' rule cured.

**Test.** `TestNoHostIsLeftWithACertificateThatWasOnceBlocked`. Both scripts pass.
