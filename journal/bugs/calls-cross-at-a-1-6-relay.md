# Partly open: two calls that cross at a Nebula 1.6.1 relay make no tunnel

> **Open: traffic stays down.** A Nebula gets no tunnel if our call just follows its own at a 1.6.1 relay that is slow or far from us. Restart that Nebula.

**Found by** the `vrelays3` tester, a model. Promise N1. Nebulas alone do the same, and so does b7a7fb0.

**How it showed.** A Laneway and a Nebula of 1.9.5 to 1.11.1 called each other within a round trip, through a 1.6.1 relay. They had no tunnel in 35 s, and the Nebula logged `Existing relay mismatch`.

**Cause.** The first request makes an entry on each hop. The relay takes the second for a sign that they are stale, and makes them again with other indexes.
The Nebula has by then accepted its first index, and refuses any other for as long as it has that hop. It takes its way for made, so it does not ask again.

**An attempt.** All that we could do afterwards is to ask with a new index or on a new hop. A restart of our daemon does both, and there was still no tunnel 10 s later. A restart of the Nebula mended it at once.

**A wrong guess.** Nothing else seemed to be left. Only a response from the relay changes that Nebula's index. The relay sends one when we answer with the index of our own entry,
which it seemed to tell us only when the Nebula asks or answers.

**Fix** (`mesh/relay/crossed_requests.go`). The relay keeps the index in the second request, so there are two cases.

| First request | Fix |
|---|---|
| Ours | If no handshake has passed a round trip and 250 ms after the crossing, we ask for the way from the peer to us. The relay sends that request back with our entry's new index, and our response has it answer the Nebula |
| The Nebula's | The relay would forget the Nebula's index for good, so ours must not follow it. After a lighthouse has said that a host seeks us, our first request for it waits for 300 ms and two round trips |

At 40 ms a hop, with the calls from 240 ms apart one way to 240 ms the other, all 34 pairs with 1.9.5 or 1.11.1 had a tunnel within 1 s. In five of them the relay had made its entries anew.

**Cost.** That wait applies to any Nebula relay of 1.9 or older, which we cannot tell apart. By reading, the extra request leaves the relay an unused entry from this host to itself.

**Left.** The Nebula's request can still come just before ours: if we are much farther from the lighthouse and relay than it is, or the relay is slow.

| Would end that, by reading | Why not |
|---|---|
| A first request with index 0, which the relay takes for its own entry's, and then a response with the true index | If that one response were lost, our next request would strand the Nebula in the same way |
| Ask for the way to us before each first request | The answer does not name its target, so first contacts would go one at a time, each a round trip later, and the relay logs an error for each |

**Tests.** `TestCallsThatCrossAtTheOldestNebulaRelayMakeATunnel`, in `e2e`, has both orders. `TestCallsThatCrossAtAPausedRelayOfTheOldestNebulaMakeATunnel` is the expected failure.
