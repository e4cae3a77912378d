# Open: no failover with Nebula where nftables marks the pool too

**Found by** a tester, which is a model: `vhost-marked-pool-has-no-failover`. It came with [keeping the pool off other gateways](held-pool-takes-another-gateway.md). b7a7fb0 has no tunnel there at all.

**How it showed.** An exit node's client marked `listen.port` and `lanes.ports` in nftables, and only the mark's table had the gateway. When the listen ports' path died, a tunnel with Nebula stalled for all 12 s watched.

**Cause.** Only a trial datagram shows a mark from nftables, and only the listen port sends one. So `findEgress` looks the pool's route up without the mark, finds that it misses the gateway, and forbids the pool.

**Why it is open.** No fix was tried. To assume that the pool is marked would send it around the operator's rule where it is not. Each of its ports would need a trial of its own.

**What helps.** With `listen.so_mark`, or an `ip rule` for both `listen.port` and `lanes.ports`, the script stalls for 0.25 s. With a rule for `lanes.ports` alone it still fails.

**Test.** `TestATunnelWithNebulaFailsOverUnderAMarkForEveryPort` (e2e), an expected failure.
