# Under a mark for the peer's listen port, datagrams for its pool entered the overlay

**Found by** the `vhost2` tester, a model: `vhost2-lanes-enter-the-overlay`. Promise D7. It came with [marks over IPv6 or by `oifname`](mark-from-nftables.md), where there was no tunnel before.

**How it showed.** The rule was `udp dport 4242`. From 2 to 23 of the daemon's datagrams entered its own device in 15 s. No loss was seen, but `status PEER` then wrongly advised `--unsafe-networks`.

**Cause.** Trials went only to the peer's listen port, and such a path cannot be held to a link. Answers and searches also go to the peer's pool.

**Fix.** Where only the mark keeps a datagram on its route, trials also go to the first other port of the peer's that the lanes would send to. Unless those are marked, nothing goes to its pool.

**Cost.** Up to three more single bytes a second for such a peer. Trials for each of its ports would have been three for each.

**Tests.** `TestAMarkForThePeersListenPortKeepsAllOutOfTheOverlay` counted 62 datagrams before, in both of two runs. `TestOnlyAMarkThatNetfilterSetsLeadsPastTheOverlay` (package nic) has the rule with and without `oifname`.
