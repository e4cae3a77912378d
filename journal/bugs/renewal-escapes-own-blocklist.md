# A renewal took a peer past a host's own blocklist

**Found by** the `admin` tester as a lead, and shown by the `t3` tester. Both are models. Script: `t3-renewal-escapes-own-blocklist`.

**How it showed.** A server shut a laptop out by its own `pki.blocklist`. At the laptop's next automatic renewal it was back in, with no problem in any status.

**Cause.** An entry names one fingerprint, and the authority never hears of it.

**Fix.** A member remembers the certificate that each key last showed it, in the state directory's `history`. While its own list names that one, it refuses any other for the key that has all of its rights.

**Wrong turns.** Barring the key outright would shut out each host that was demoted as Nebula's users do it, by listing its old certificate. An entry that the fleet has too is left to the fleet, or a host could not regain a group.
The first design noted a certificate only as it was refused, and so missed a peer that was off from the listing until its renewal.

**Still open.** A host that has never been shown the listed certificate cannot know its key. Only the authority could tell it, and hosts do not report their lists. `fleet revoke` has no such gap.

**Tests.** `TestARenewalDoesNotPassAHostsOwnBlocklist`, and `TestWhichRenewalsAHostsOwnBlocklistRefuses`, which also shows what is open.
