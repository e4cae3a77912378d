# A sparse flow never reached a route's other gateway

**Found by** a tester, a model. Script: `t-clients-sparse-flow-never-gets-a-stand-in`. 0.2.0 has it too.

**How it showed.** One gateway of two was down, and the client had no tunnel to the other. Of five pings, 10 s apart, none got through. Nebula loses only the first. A lone TCP connection whose gateway stopped stalled for 3.3 s.

**Cause.** Only a later packet at the same gate called the other gateways, and the gate goes after about 6 s. A connection that was waiting for its own called none.

**Fix** (`plane/gateways.go`). The gate's timer does what a flow's next packet would have done. It calls the others after 150 ms, and moves what waits at 1.2 s, at 2 s, and as soon after that as a stand-in has answered.

**Not chosen.** Calling every gateway at the first packet, as Nebula does. That makes tunnels that nothing uses, and a packet would still wait for the next.

**Tests.** `TestALonePacketGetsAStandIn`. `TestWhatAFlowHasWaitingGoesFirstByTheStandIn` and `TestACapHoldsFlowsThatTakeAStandInGateway` took it for granted that packets still wait after 2 s.
They now let their next packet come ahead of the timer, and assert what they did.
