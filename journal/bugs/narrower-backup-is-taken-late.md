# On a long path, failover to a narrower link took over 3 s

**Found by** a tester, which is a model, on real daemons. 0.2.0 has it too.

**How it showed.** With `tun.mtu` at 1440, a first link of 1500 and a backup of 1280, traffic resumed 3.0 to 4.8 s after the first link died, at a round trip of 280 ms.
In the simulation that takes 2.8 s at 280 ms and 3.2 s at 320 ms. With a backup of 1500 it takes 1.8 and 2.1 s.

**Cause.** Candidates are validated at the tunnel's size, which counts only the links that its lanes are on. The backup refuses those probes, so the move waits for them to time out, and then for a search of the width.

**Tried.** The fix for [a wider link](longer-than-our-own-link.md) leaves these times as they were.

**Fix** (`lanes/failover.go`). A search validates each candidate at no more than its own link's room, and the tunnel cuts packets to that as the lane moves.
Such a path is not taken while the search is answered on a link that carries full packets. In the simulation the two backups now take equally long: 1.8 s at 280 ms, 2.2 s at 350 ms and 2.8 s at 440 ms.

**Test.** `TestFailoverToANarrowerLinkIsInTime` in `internal/lanes`, which was an expected failure.
