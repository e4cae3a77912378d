# Container networks drew a tunnel into itself, and hid a host's LAN address

**Found by** earlier checks, written by a model: `check-cni-loop` and `check-docker-bridges`. Nebula fails both.

**How it showed.** With Flannel's VXLAN over the overlay and `preferred_ranges` covering the pods, the tunnel moved into the VXLAN, and so into itself.
With nine Docker bridges older than the LAN's interface, two hosts behind one NAT never met.

**Cause.** The VXLAN passed for any VPN. And addresses were reported in the order of their interfaces, while a lighthouse keeps ten.

**Fix.** A VXLAN, GRE or IPIP link that is tied to the overlay's device or address counts as the overlay, so nothing is sent by it, and its address is not reported.
The addresses of links that carry tunnels are reported first.

**Rejected.** Never moving to a preferred address in a VPN: operators prefer a WireGuard range on purpose. What a VPN in user space runs over still cannot be seen.

**Tests.** `TestATunnelIsNotSentThroughAVXLANOnItself` and `TestALinkIsAdvertisedBeforeOlderBridges` (e2e).
