# After an upgrade, a relay's stop ended a 1.11's stream

**Found by** a tester, a model, at 18d552ba. Script: `v-relay-upgraded-relays-stop-cuts-1-11`. It came of [our fix for old Nebulas](relayed-nebula-is-stranded.md), 6f0ff94c.

**How it showed.** Two 1.11.1 had version 1 certificates and two relays. One relay was upgraded, and then stopped. A one-way stream that could have gone on by the other ended at once, or resumed out of order.

**Cause.** Only its handshake tells a newer Nebula from an old one, and an upgrade dropped that as disposable. It was, while taking a Nebula for an old one only added caution. That fix made it end a tunnel.

**Fix.** It is handed over. 0.2.0 does not hand it over, so its tunnels pass for old until they are replaced. One upgrade from 0.2.0 did not show the bug.

**Beside it.** A true 1.9.5 that is told to call again sends its handshake queue late. With `punchy.respond` on, that reordered 2 runs of 5, in place of a stall of 17 s.

**Tests.** The check of handed-over fields now requires it, and the script passes.
