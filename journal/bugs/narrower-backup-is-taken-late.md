# On a long path, failover to a narrower link took over 3 s

**Found by** a tester, which is a model, on real daemons. 0.2.0 has it too.

**How it showed.** With `tun.mtu` at 1440, a first link of 1500 and a backup of 1280, traffic resumed 3.0 to 4.8 s after the first link died, at a round trip of 280 ms.
In the simulation that takes 2.8 s at 280 ms and 3.2 s at 320 ms. With a backup of 1500 it takes 1.8 and 2.1 s.

**Cause.** Candidates are validated at the tunnel's size, which counts only the links that its lanes are on. The backup refuses those probes, so the move waits for them to time out, and then for a search of the width.

**Tried.** The fix for [a wider link](longer-than-our-own-link.md) leaves these times as they were.

**Fix** (`lanes/failover.go`). A search validates each candidate at no more than its own link's room, and the tunnel cuts packets to that as the lane moves.
Such a path is not taken while the search is answered on a link that carries full packets. In the simulation the two backups now take equally long: 1.8 s at 280 ms, 2.2 s at 350 ms and 2.8 s at 440 ms.

**Test.** `TestFailoverToANarrowerLinkIsInTime` in `internal/lanes`, which was an expected failure.

## A lossy link was not left for one either

**Found by** a tester, a model: `v-core-lossy-link-kept-for-a-narrower-backup`. 0.2.0 has it too. UDP lost 30% for all 24 s that were watched, in 5 runs of 6.

**Cause.** A lossy link is left for one that passes a proof, which ended in a probe of the tunnel's full size.

**Fix** (`lanes/uplinks.go`). That proof asks only for what the other link has room for. The script then passed 6 runs of 6. A search still refuses the narrower link while the wide one answers, as one lossy path is no reason to cut every packet.

**Test.** `TestALossyLinkIsLeftForANarrowerBackup`.
