# After one long frame, a hop sought only a width that no path still had

No release has this check.

**Found by** the `vpaths` tester, a model: `vpaths-narrow-hop-waits-out-backoff --stepped`. Promises B4, D5.

**How it showed.** A third host had once sent frames that fit no path. Later the hop's path carried 1,380 bytes, and the others 1,450. Frames of the default size, which fit those, were lost for good.
A renewal had cured that, until renewed tunnels came to keep what was known of the width.

**Cause.** Beside the longest frame, the hop checked only the most that any path had ever passed.

**Fix.** If that check fails too, a third is made at the size of our own MTU's frames. The script stalls for 0.6 s, and 0.5 s with `--renew`.

**Rejected,** by reading: forgetting the widest size when no path passes it. One bad spell would then blind the hop to pairs with a larger MTU.

**Test.** `TestHopLeavesANarrowPathThoughAllHaveNarrowed`, in `internal/sim`.
