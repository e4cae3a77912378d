# Open: a relayed Nebula 1.6.1 loses a round trip when its Laneway relay renews

> **Open: packets are reordered or lost.** A renewal with a relayed Nebula 1.6.1 loses packets.

**Found by** the `vnat` and `vrelay2` testers, both models. b7a7fb0 has it too.

**How it showed.** It lost 2 to 10 packets of 100 a second, and up to 2.2 s if it was paused then.

**Cause.** 1.6.1 drops its hop, with the entries, as it answers our message 1. It then discards its own packets until our request makes a new entry: it logged one "relay missing object" for each that was lost.
The frames that we forward from message 1 until its response, two round trips, meet a hop that it no longer has.

**No fix is possible for what it sends.** The request must be sealed with keys that come with its reply. Nor can its hop go unrenewed: we cannot tell it from 1.9, which ends a tunnel as our old certificate does.

**Tried, for the other direction.** The relay held the frames from message 1 until the grant. At 30 ms a hop and 100 datagrams a second, the loss toward 1.6.1 fell from 12 or 13 to 0, and that from it stayed at 6 or 7, in 4 runs each.
It was not kept. The pair still loses, and it would stall the traffic to every Nebula up to 1.9, for the whole of each attempt if that one refuses our certificate.

**[The gate](../gate.md) does not help,** as these frames are sealed by another host. Its test behind message 1 would cut that stall to a round trip. But a busy pair's frames for 1.9, which loses nothing today,
would then need a large store and a paced release, and the 1.6.1 pair would still lose one way. That was not built.

**Test.** `TestOurRelayRenewsWithoutLossToTheOldestNebula` is the expected failure.
