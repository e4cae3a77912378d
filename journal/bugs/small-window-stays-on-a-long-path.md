# Open: with a long way back, a small window can stay on the long path

**Found by** [the audit of changed tests](../test-audit.md#the-small-window). The case had been taken out of `TestSmallWindowGetsTheShortPath` after it failed.

**How it shows.** Two transfers with windows of 200 and 90 packets fill 1.56 of two paths, where changing places would fill both. Nothing is lost or stalled.

**Cause.** The exchange gains 28%, and the scheduler asks for 30%. No fix was tried: it is a matter of speed, and a lower bar means more moves.

**Test.** `TestSmallWindowGetsTheShortPathWithALongWayBack` in `internal/lanes`, an expected failure. All three seeds showed it, one of them as 1.77 paths after three moves.
