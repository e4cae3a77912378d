# Open: an exported `cidr` that holds 0.0.0.0 admits everybody at Nebula 1.6.1

**Found by** a tester, a model: `v4-low-cidr-admits-all-at-nebula-16`. 0.2.0 has it too.

**How it shows.** Under a shared rule with `cidr: 0.0.0.0/2`, a real Nebula 1.6.1 admitted 100.100.0.1, in both runs. `fleet export` neither refuses nor warns.

**Cause.** That Nebula takes such a prefix for any peer, and the export passes it on unchanged.

**Not tried.** The export could split the prefix so as to leave out 0.0.0.0, or refuse it.

**Test.** `TestExportWritesNoCIDRThatNebula16TakesForEverybody`, as an expected failure. It reads the export, and runs no Nebula.
