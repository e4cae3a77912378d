# A renewal took a peer past a host's own blocklist

> **Open: someone is let in.** Until the authority answers, a host's own blocklist misses the renewal of a certificate that it never saw. Use `fleet revoke`.

**Found by** the `admin` tester as a lead, and shown by the `t3` tester. Both are models. Script: `t3-renewal-escapes-own-blocklist`.

**How it showed.** A server shut a laptop out by its own `pki.blocklist`. At the laptop's next automatic renewal it was back in, with no problem in any status.

**Cause.** An entry names one fingerprint, and the authority never hears of it.

**Fix.** A member remembers the certificate that each key last showed it, in the state directory's `history`. While its own list names that one, it refuses any other for the key that has all of its rights.

**Wrong turns.** Barring the key outright would shut out each host that was demoted as Nebula's users do it, by listing its old certificate. An entry that the fleet has too is left to the fleet, or a host could not regain a group.
The first design noted a certificate only as it was refused, and so missed a peer that was off from the listing until its renewal.

**A certificate that the host never saw.** Only the authority knows its key, so the host asks it about each entry that the fleet lacks: before it counts as confirmed, and within 10 s of a reload. The answers are stored, and close live tunnels too.
The authority keeps an index in memory, since reading every row for each of a site's hosts would take the square of their number. It says nothing of an expired certificate: adopted networks list many whose hosts were given new ones on purpose.

Its first answers had only the key, name and groups. A gateway that was signed again with fewer subnets, or at another address, then passed for a renewal and was shut out (`v-fleet-narrowed-gateway-is-locked-out`, by a tester, a model).
They now have addresses and subnets too: `TestACertificateWithFewerRightsIsNoRenewal`. 0.2.0 [recorded no subnets](narrowed-gateway-passes-for-a-renewal.md).
That fix guessed the version from the lack of IPv6, and the next tester shut out a gateway that had really lost its IPv6 (`v-last-gateway-without-ipv6-is-locked-out`). The version is now recorded.

**Still open.** Until the authority has answered, such a host has only a hash of the old certificate, from which nothing follows about the new. `fleet revoke` has no such gap.

**Tests.** `TestARenewalDoesNotPassAHostsOwnBlocklist`, `TestAHostRefusesTheRenewalOfAListedCertificateThatItNeverSaw`, and `TestWhichRenewalsAHostsOwnBlocklistRefuses`, which also shows what is open.
