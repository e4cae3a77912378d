# Nebula returned to a tunnel that our crash had lost

**Found by** `TestPromisesHoldInChaos`, on seed 668030683, in 3 runs of 3. A host restarted and met Nebula 1.11.1 again. About a second later Nebula's data left for a dead path, for 3.5 to 4.5 s.
b7a7fb0 has it too, with 1.9.5, 1.10.3 and 1.11.1. 1.6.1 does not go back.

**Cause.** Nebula checks each tunnel every 5 s. If its address is the lower, it makes a primary of any that has had traffic since the last check, even the one from before the crash. It stays there until the new one's check.
We knew of that only from packets with the lost index, and none arrive if the old path is dead. Tests show nothing, since Nebula answers each on the tunnel that brought it.

**Fix.** The lost tunnel is ended by [a close that was saved for it](../confirmed-closes.md), as soon as there is a new one. Nothing is lost. It needs a state directory.

**First fix.** If such a peer's stream ceased within one check of our start, while our data went on for 600 ms, we made one more tunnel. The gap was 0.7 s.
That was a guess, and a wrong one [cost 1.6.1 a round trip of data](wrong-guess-loses-to-nebula-1-6.md). It missed a peer to which we sent nothing, one that had sent under 20 packets, and any behind a relay.

**Tried.** After a crash that has left a sign, guessing though we send nothing. The gap fell to 0.7 s in 3 runs of 3. But an overloaded Nebula's answers cease in the same way:
`TestOverloadedServerMovesFewNebulaTunnels` counted 5 to 11 handshakes, and `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` too many probes. It was not kept.

**Wrong guesses.** The capture looked like a roam from IPv6 to IPv4, but Nebula's log has none then: the old tunnel had been on IPv4. Our move 3.2 s later looked like a slow failover, but answered another fault.
The first fix also counted the time in which tests went unanswered, and so called after plain failovers. `TestOverflowingNebulaHubIsSentLittleMoreThanItsData` caught that.

**Test.** `TestNebulaLeavesALostTunnelWhosePathIsDead` stalled for 4.0 to 5.3 s.
