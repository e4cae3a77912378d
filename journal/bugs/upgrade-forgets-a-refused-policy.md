# An upgrade forgot whom a refused policy expelled

**Found by** a tester, a model, as a lead.

**How it showed.** A host that cannot use a policy whole still enforces its revocations. After an upgrade or a restart it admitted a revoked machine's certificate that was not on record.

**Cause.** Only that policy's fingerprints were stored and handed over, and not its expulsions or grants.

**Fix.** The state has the whole refused policy, in a field that 0.2.0 ignores. An agent tries it again as it starts, since the cause may have gone.

**Test.** `TestAPolicyThatIsRefusedStillExpels`.
