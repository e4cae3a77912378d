# An exported `cidr` that holds 0.0.0.0 admitted everybody at Nebula 1.6.1

**Found by** a tester, a model: `v4-low-cidr-admits-all-at-nebula-16`. 0.2.0 has it too.

**How it showed.** Under a shared rule with `cidr: 0.0.0.0/2`, a real Nebula 1.6.1 admitted 100.100.0.1, in both runs. `fleet export` neither refused nor warned.

**Cause.** Up to 1.8, Nebula takes such a prefix for any peer, and the export passed it on unchanged.

**Fix.** For a version 1 certificate, the export splits it into the prefixes that cover all of it but 0.0.0.0, which are 31 at most. Refusing the rule would have held up that host's revocations.

**Tests.** `TestEachNebulaReadsExportedRulesAsLanewayDoes` has a peer inside one such prefix and outside another. `TestAnExportedCIDRLeavesOutOnlyWhatOldNebulasTakeForEverybody` checks every length.
They replace an expected failure that read the export of a version 2 certificate, with which no such Nebula runs.
