# A killed gateway of a weighted route kept its flows

**Found by** a tester, a model, which left no script. Another model reproduced it on real daemons.

**How it showed.** One of a route's two gateways was killed. TCP through it stalled for 11.9 s, and for 11.5 s if that gateway ran Nebula 1.11.1.

**Cause.** A flow left its gateway only once the tunnel had ended. A gateway that stops cleanly closes that, but a silent one keeps it for `timers.pending_deletion_interval`.

**Fix** (`plane/bypass.go`). Once a search for a path is overdue and one more test has failed, the gateway is *bypassed*: the route's others are called, and carry its flows until it answers a test.
The same runs then stalled for 0.7 s, and 1.5 s with Nebula.

The gateway may only be paused, or have most of its paths dead. If the gateways masquerade, a connection that moves draws a reset, so a bypass alone would turn such a stall into a broken connection.
That reset is for an address and port that the connection never had at the server. It is dropped, as `stand_in_reset`, while the connection's gateway is bypassed and for a second afterwards.

| Not chosen, by reasoning | Why |
|---|---|
| End a silent gateway's tunnel sooner | A pause of 2 s would reset every connection behind a masquerading gateway |
| Send each packet by both gateways | With no NAT it could arrive twice |

**Cost.** UDP too takes the other gateway during a pause of over half a second, and so may come from another address for that long. A true reset through a stand-in is dropped until the silent gateway's tunnel ends.

**A limit that did not show.** By reading, a Nebula gateway behind a relay has no search, and would keep its flows. In three runs with a relayed 1.11.1, behind either kind of relay, TCP stalled for only 1.5 s and UDP for 0.7 s. That has no test.

**Tests.** `TestRoutingLeavesAKilledGateway`, which failed before, and `TestRoutingResetsNoConnectionOfAPausedGatewayThatMasquerades`, in `e2e`. `internal/plane/bypass_test.go` has each rule.

## The fix hung connections that were made through a stand-in

**Found by** a tester, a model, before any release: `v-core-stand-in-hangs-a-connection`.

**How it showed.** Connections were made through one masquerading gateway while the other was down. Later the first paused for 2 s, and 7 to 10 of 16 hung for good. The server's firewall sent no reset.

**Cause.** The bypass opened a firewall entry at a connection's hashed gateway, and an open entry there outranks any other. Only a reset withdrew it.

**Fix.** A connection that only visits a gateway leaves no unanswered entry there. That costs each of its packets an insertion and a removal, during the bypass.

**Test.** `TestConnectionReturnsToTheStandInThatItWasMadeThrough`, in `internal/plane`.
