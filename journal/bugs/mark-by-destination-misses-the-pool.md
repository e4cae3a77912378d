# Open: under a mark for the peer's listen port, datagrams for its pool enter the overlay

**Found by** the `vhost2` tester, a model: `vhost2-lanes-enter-the-overlay`. Promise D7. It came with [marks over IPv6 or by `oifname`](mark-from-nftables.md), where there was no tunnel before.

**How it shows.** The rule is `udp dport 4242`. From 2 to 23 of the daemon's datagrams entered its own device in 15 s. No loss was seen, but `status PEER` then wrongly advises `--unsafe-networks`.

**Cause.** Trials go only to the peer's listen port, and such a path cannot be held to a link. Answers and searches also go to the peer's pool.

**Not tried.** Trials for each of the peer's ports would show it, at three datagrams a second for each.

**Test.** `TestAMarkForThePeersListenPortKeepsAllOutOfTheOverlay`, an expected failure.
