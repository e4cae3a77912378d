# No failover with Nebula where nftables marked the pool too

**Found by** a tester, which is a model: `vhost-marked-pool-has-no-failover`. It came with [keeping the pool off other gateways](held-pool-takes-another-gateway.md). b7a7fb0 has no tunnel there at all.

**How it showed.** An exit node's client marked `listen.port` and `lanes.ports` in nftables, and only the mark's table had the gateway. When the listen ports' path died, a tunnel with Nebula stalled for all 12 s watched.

**Cause.** Only [a trial](mark-from-nftables.md) shows a mark from nftables, and only the listen port sent one. So `findEgress` looked the pool's route up without the mark, found that it missed the gateway, and forbade the pool.

**Fix.** Before it forbids the pool, it makes trials from the pool's lowest and highest ports.

**Cost.** Two more bytes a second for each such address. A rule that marks both ends of the pool but not its middle is taken to mark it all.

**Rejected.** A trial for each port, which would draw 128 ICMP errors a second from the first router.

**Tests.** `TestOnlyAMarkThatNetfilterSetsLeadsPastTheOverlay` (package nic) and `TestATunnelWithNebulaFailsOverUnderAMarkForEveryPort` (e2e).
