# One of a crowd's transfers stayed on a lossy path for over 3 s

**How it showed.** `TestBusyServersClientsLeaveFaultyPaths` found one transfer of 100 still on a path that lost 30%, on 3 to 10% of seeds. It was repaired meanwhile, and had stalled for about 0.2 s.

**Cause.** Its search for a better path had met the two lossy ones, and sound ones that were overflowing with those who had already left. So it took that loss for usual, and its tolerance rose to 26 to 33%. As the others left, its path became the emptiest, and its weight rose to the bound of 20.

**Fix.** For 10 s after any of a host's tunnels has left a lossy path, the usual loss of each in its crowd is at most twice the crowd's own. None of 90 seeds fails.

**It came back,** on 2 seeds of 60. Those clients' echoes returned by a lossy path too, so the probes of one attempt to move set their usual loss. The last leg on the path was then given all of it, and its own loss became the crowd's, which lifted that bound.
Now [a leg is held against its trunk's loss](../paths-of-a-trunk.md), its weight stays at 1 or less while it loses more, and it moves with no probes to judge by.

**Wrong guess.** We blamed the wait for a third lossy report, which a lane that sends [trains](../trains.md) makes before it tests its path. `experiments/trains/second-lossy-report.patch` took 6 failures in 60 to 1, by luck or by searching before the sound paths were full. With no wait at all after the first tunnel had left, 3 of 30 still failed.

**Test.** `TestEveryClientOfABusyServerLeavesALossyPathInTime`.
