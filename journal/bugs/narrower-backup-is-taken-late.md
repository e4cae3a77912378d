# Open: on a long path, failover to a narrower link takes over 3 s

**Found by** a tester, which is a model, on real daemons. 0.2.0 has it too.

**How it showed.** With `tun.mtu` at 1440, a first link of 1500 and a backup of 1280, traffic resumed 3.0 to 4.8 s after the first link died, at a round trip of 280 ms.
In the simulation that takes 2.8 s at 280 ms and 3.2 s at 320 ms. With a backup of 1500 it takes 1.8 and 2.1 s.

**Cause** (from reading). Candidates are validated at the tunnel's size, which counts only the links that its lanes are on. The backup refuses those probes, so the move waits for them to time out, and then for a search of the width.

**Tried.** The fix for [a wider link](longer-than-our-own-link.md) leaves these times as they were.

**Not tried.** To validate each candidate at no more than its own link's room. `path.View` has one size for all paths, and a lane must still prefer an equal link that carries full packets.

**Workaround.** Set `tun.mtu` to the narrowest link's MTU less 60, or less 80 over IPv6.

**Test.** `TestFailoverToANarrowerLinkIsInTime` in `internal/lanes`, an expected failure.
