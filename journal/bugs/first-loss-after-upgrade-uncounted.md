# The first loss after an upgrade was not counted

**Found by** the `ops2` tester, a model: `ops2-first-loss-after-upgrade-uncounted`. It came with [the opposite fix](upgrade-counts-old-loss.md), and no release has it.

**How it showed.** Under light traffic, 50 datagrams to a host were lost 10 s after its upgrade. It counted none.

**Cause.** The peer's first Summary was taken for the old total. Under light traffic one comes only because of new loss.

**Fix.** The total is handed over. An earlier release does not do that, so after it the first Summary is still the base.

**Test.** `TestFirstLossAfterTheReceiversUpgradeIsCounted`, in `internal/lanes`.
