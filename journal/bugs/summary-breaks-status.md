# One peer's Summary made `status` fail

**Found by** the `peers2` tester, a model, with a mock peer: `peers2-summary-breaks-status`. No release has it.

**How it showed.** `json: unsupported value: NaN`, while the peer repeated a total of losses just under 2^64.

**Cause.** A sum in the history of losses wrapped, and a share became 0 of 0.

**Fix.** It compares differences, and only if more has been sent.

**Test.** `TestHugeTotalOfLossesLeavesANumber`, in `internal/lanes`.
