# A tunnel with Nebula went back to a flapping link at every flap

**Found by** a tester (a model) that was given [the fix](bad-listen-path-keeps-a-backup-link.md) which caused it: `vlanes-pool-failback-has-no-backoff`. No release has it.

**How it showed.** The first link was silent for 2 s in each 6, and its listen port's path was dead. Twelve flaps made twelve failovers, and lost about 1,500 of 32,000 datagrams.

**Cause.** The wait before a return grew only when the tunnel left the listen port, and this one had come back by the pool.

**Fix.** It also grows when any path of that link is left for a costlier link. The script has five failovers, as it has with the listen port alive, and lost 595.

**Test.** `TestReturnsToAFlappingLinkGrowRare` had 20 failovers in 20 flaps before.
