# Two primaries hid each other's revocations

**Found by** a tester, a model, at e63b8897. Script: `t-ops-two-primaries-hide-a-revocation`.

**How it showed.** Each side of a partition revoked a host, under the same serial. Afterwards each went on admitting the other's, and no host reported a problem.

**Cause.** Gossip compared only serials, and each host stayed with its own authority. With different serials, the side with the higher one never heard of the other's.

**Fix.** A host also fetches another policy of its own serial, once, and keeps its revocations. Until then that lighthouse does not confirm it.
A lighthouse hands such a policy, or a higher one that it has refused, to its authority, which signs one with what both say.

By reading, the two authorities would then have outbid each other for ever, as each signed anew above any policy that it was shown. One that says all that the database would is now kept.

**Limit.** A 0.2.0 lighthouse does neither.

**Tests.** `TestHostsFetchEachOthersPolicyOfOneSerialOnce`, `TestALighthouseBringsItsAuthorityWhatAnotherCopyHasRevoked` and `TestAnAuthorityKeepsAnothersPolicyThatSaysTheSame`.
