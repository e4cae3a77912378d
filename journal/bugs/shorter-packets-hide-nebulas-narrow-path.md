# Open: a Nebula's shorter packets hide a path that drops its longest

**Found by** the test of [a relay's narrow hop](relay-stays-on-a-narrow-path.md), in the simulation only. Promises N7, B4.

**How it shows.** A Nebula sends one flow of 1,000-byte datagrams and one of full size through our relay. Its path to the relay then drops only the second, which had not resumed 4 s later.
By reading, a direct tunnel does the same.

**Cause.** Nothing can make Nebula send a long probe, since a long test crashes 1.10 and older. So `compat` takes its path for narrow when its counter has gaps and nothing of 900 bytes or more arrives.
The first flow keeps arriving. The gaps then raise only a suspicion of loss, which short tests clear.

**No fix was tried.** Comparing with the longest datagram of late would show this, but would also take any transfer that ends beside a lossy stream for a narrow path.

**Test.** `TestRelayedPairLeavesAFaultyPathToItsRelay/narrow_for_frames`, where the sender is a Nebula: an expected failure.
