# A host with both versions of certificate lost its AAAA record

**Found by** the `peers2` tester, a model: `peers2-lighthouse-dns --aaaa`. b7a7fb0 has it too.

**How it showed.** After the host's restart, the answer was empty. A Nebula 1.11.1 lighthouse kept it.

**Cause.** The host calls by version 1, which has no IPv6 address, and each tunnel replaced all of a name's addresses.

**Fix.** A version 1 certificate with the same name and first address leaves them as they are.

**Test.** `TestVersionOneCertificateLeavesAHostItsIPv6Address`, in `internal/dns`.
