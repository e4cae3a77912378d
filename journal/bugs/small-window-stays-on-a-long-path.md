# Open: with a long way back, a small window can stay on the long path

> **Open: the wrong path or link is used.** A transfer with a small window can stay on a long path.

**Found by** [the audit of changed tests](../checks/test-audit.md#the-small-window). The case had been taken out of `TestSmallWindowGetsTheShortPath` after it failed.

**How it shows.** Two transfers with windows of 200 and 90 packets fill 1.56 of two paths, where changing places would fill both. Nothing is lost or stalled.

**Cause.** The exchange gains 28%, and the scheduler asks for 30%.

**Tried.** With a bar of 15% for exchanges, all three seeds fill both paths. It was not kept: a lower bar means more moves, and what those cost real TCP was not measured.

**Test.** `TestSmallWindowGetsTheShortPathWithALongWayBack` in `internal/lanes`, an expected failure. All three seeds showed it, one of them as 1.77 paths after three moves.
