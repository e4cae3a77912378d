# A host with both versions of certificate lost its AAAA record

**Found by** the `peers2` tester, a model: `peers2-lighthouse-dns --aaaa`. b7a7fb0 has it too.

**How it showed.** After the host's restart, the answer was empty. A Nebula 1.11.1 lighthouse kept it.

**Cause.** The host calls by version 1, which has no IPv6 address, and each tunnel replaced all of a name's addresses.

**Fix.** A version 1 certificate with the same name and first address leaves them as they are. A tester, a model, then saw a name keep an address that another host had taken, as at Nebula (`vsteady-stale-aaaa`). It is left out while that host is connected.

**Test.** `TestVersionOneCertificateLeavesAHostItsIPv6Address`, in `internal/dns`.
