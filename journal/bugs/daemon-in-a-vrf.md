# A daemon in a VRF looked its routes up in the main table

**Found by** a reviewer, which is a model, by reading (K12). It was then shown on Debian's 6.1, under qemu.

**How it showed.** Under `ip vrf exec`, with the underlay only in the VRF, the daemon never called a peer. Once a missing route stopped all sending, it could not have answered one either.

**Cause.** `ip vrf exec` binds each IP socket to the VRF's device, but not the netlink socket that routes are asked on.

**Fix.** The device that the listening socket is bound to is named in each look-up that names no link.

**Not tried.** IPv6, and several links in one VRF.

**Test.** `TestADaemonInAVRF` (e2e/guest).
