# A rebuilt host kept its predecessor's IPv6 address in DNS

**Found by** a tester, a model. Script: `t-clients-revoked-certificates-ipv6-address-stays-in-dns`.

**How it showed.** A host was rebuilt with a new key and a version 1 certificate, and its old one was blocklisted. AAAA gave the old address for good.

**Cause.** A version 1 certificate cannot hold IPv6 addresses, so the record kept the earlier ones, in case the host had both versions. It did so for any key.

**Fix** (`dns/records.go`). Only for the same key, which a host's two certificates must share.

**Tests.** `TestARebuiltHostDoesNotGetItsPredecessorsIPv6Address`. `TestVersionOneCertificateLeavesAHostItsIPv6Address` gave its one host two keys, and now gives it one.
