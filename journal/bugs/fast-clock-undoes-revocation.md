# A fast clock at the authority undid a revocation

**Found by** a tester, a model. Script: `t3-fast-clock-undoes-revocation`.

**How it showed.** The authority started with its clock 13 hours ahead, for 6 s. A revoked ephemeral host was admitted again, and a running one was no longer joined.

**Cause.** Its clock alone decided when entries left the blocklist and ephemeral hosts were deleted.

**Fix.** Hosts send their time of day. Nothing lapses until both the authority's clock and the median of the online hosts' say so, nor in the first minute, while they connect.

**Tried or considered.** Keeping lapsed rows for weeks, as the tester proposed, would undo the harm only once the clock is right. Asking the lighthouses alone fails in the manual's layout, where the one lighthouse shares the authority's clock. Taking the slowest host would let any host keep addresses from coming free.

**Cost.** A field in each request. Hosts that run 0.2.0 send none, so a fleet of those has only the first minute.

**Test.** `TestAFastClockUndoesNoRevocationAndForgetsNoHost`.
