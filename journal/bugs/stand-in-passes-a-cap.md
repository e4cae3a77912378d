# A flow's first packet passed a rate cap if it took a stand-in gateway

**Found by** the `core4` tester, a model. Script: `core4-stand-in`. Promise H12.

**How it showed.** One of a route's two gateways was off. Flows of one packet sent 4.8 Mbit/s under a cap of 1.

**Cause.** The cap looked up a new flow's tunnel by itself, and knew only the flow's own gateway. That had no tunnel, and so no cap.

**Fix.** It takes the tunnel that routing chooses. The script then sent 1.00 Mbit/s. A packet that finds no tunnel while its flow has others in a cap is now counted as `no_tunnel`, not `rate_cap`.

**Not chosen.** Teaching that lookup about stand-ins. A packet could then join the cap ahead of those of its flow that still wait for its own gateway.

**Cost.** On a host with caps, a flow's first packet is routed twice.

**Test.** `TestACapHoldsFlowsThatTakeAStandInGateway`, in `internal/plane`.
