# Open: closing the old tunnel can strand a relayed Nebula 1.10

**Found by** the `clients3` tester, a model. Script: `clients3-renewal-strands-relayed-nebula-110`. Promises N1, C4, O13.

**How it shows.** A Laneway host with two addresses renews. In 7 of 36 renewals a relayed 1.10.3 lost 0.8 to 2.2 s, or up to 12 s and more with one-way traffic. The script lines the timers up, so about one in 20 is expected otherwise.

**Cause,** by the tester's account. Nebula has [gone back to the old tunnel](closed-tunnel-takes-the-top-rank.md), so our close deletes its primary. Release 1.10 takes that for the second address's last tunnel, and gives up the relay entry.
Only a new handshake mends it, which [now comes sooner](close-costs-nebula-its-relay.md). Since then the test below has shown one stall, of 0.5 s, in six runs.

**Tried.** Leaving such a tunnel open while Nebula's latest data is on it: 3 of 36 still lost 0.9 s, probably as the return crossed our close. So few runs cannot tell that from chance, and it was not kept.
Never closing it would leave Nebula two tunnels for 15 s or more after each renewal.

**Test.** `TestRelayedNebulaOutlivesTheRenewalsOfAHostWithTwoAddresses`, an expected failure that depends on chance.
