# A name in `listen.host` that had moved made an upgraded host go dark

**Found by** a tester, which is a model: `upgrade-listen-host-name-goes-dark`.

**How it showed.** `upgrade` exited 0, and then 0 of 60 pings were answered. `status` named an address that no socket was bound to.

**Cause.** The successor looked the name up again, and sent from the new address, while the inherited sockets listened on the old.

**Fix.** It reads the address from the inherited socket. The tester proposed refusing with exit 4 if the name has moved. But a reload keeps the old
address, and an upgrade is a reload with a pause. This way it also needs no DNS.

**Test.** `TestUpgradeKeepsTheAddressThatListenHostHadAtTheStart` in `e2e`.
