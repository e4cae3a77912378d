# Closes that outlive a crash, and are confirmed

## The problem

A Nebula keeps a replaced tunnel until its next checks. If that tunnel has had traffic, the check does harm in two ways: Nebula [goes back to it](bugs/nebula-returns-to-a-lost-tunnel.md), or a 1.9 relay [panics](bugs/nebula-relay-panics.md).
A close prevents both. But a close can be lost, and a crash takes the keys that seal one. Three separate measures covered parts of that: two closes ahead of each relay request,
one saved close for a tunnel whose relay had gone, and a guess from a stream's end, which [had its own bug](bugs/wrong-guess-loses-to-nebula-1-6.md).

## How to end a tunnel whose keys are gone

| Option | Verdict, from the source of 1.9.5 and 1.11.1 |
|---|---|
| Save our index, and send a recv_error | The first plan. Nebula takes one only from the address and port that it has for that tunnel. That fails in the very case at hand, a dead old path, and with `listen.accept_recv_error` off |
| Save Nebula's index, and send a close with a false tag | Works up to 1.10, which does not check it. Nebula would never send that |
| Save the keys | Session keys on disk undo forward secrecy |
| Seal the close when the tunnel is made, and save that | Chosen. It is taken from any address and through a relay |

The close has a counter just below 2^40, which our sender now stops short of. So it is above every replay window, and its nonce seals nothing else.
It first had the last counter that Nebula allows, near 2^64. Every release took that, but the chaos check rightly refused it as one that no Nebula would reach.
Whoever reads the file can end those tunnels once, and learns the peers' overlay addresses.

## The design

`mesh/nebula/closer.go` has the closes that are due to each peer. Once there is a primary, it sends each twice along that path. The second copy draws a recv_error if the first arrived.
A request to a relay that may be 1.9 waits for that. Each round also has a probe with an unknown index, which shows whether the relay sends recv_errors at all.
If it does not, the request waits for four rounds that were each followed by an answered test: eight closes, all of which a loss of 25% takes once in 65,000 times.

A first version had no probe, and took four answered rounds for enough from any relay. Its own test then happened to drop every close, and the relay panicked.

The record is 48 bytes a tunnel. The control goroutine only changes a map. Another goroutine writes the whole file, at most 100 kB/s, so a hub of 10,000 Nebulas writes it every 5 s at most.
It names its host, since a copied machine image would otherwise close the original's tunnels. A successor in an upgrade does not read it, but [is handed those that are due](bugs/failed-upgrade-crashes-nebula-relay.md).

## Figures

One run each, with real Nebulas.

| Case | Before | After |
|---|---|---|
| We crash behind a 1.9.5 relay while the far host is down | It panics | It runs on |
| We renew there, and the first six closes are lost | It panics | It runs on, also if ten or all are lost |
| Nebula's stream after our crash, with the old path dead, while we send too | 0.7 s lost | None, with 1.9.5, 1.10.3 and 1.11.1 |
| The same while we send nothing | A stall of over 3 s | None lost |
| A 1.6.1 ends its stream soon after our crash | A round trip of ours lost | None |

## Cost

At a renewal behind a relay of 1.9 or older, the far host's frames are lost for one more round trip between us and the relay, or four if it sends no recv_errors.
At 500 datagrams a second and 30 ms a hop, that is 63 lost where it was 35, and 91 with no recv_errors.
A relay with the lower address and an unchanged certificate goes back and cannot panic, so it could be spared the wait. That was rejected, as we cannot see that it has just reloaded.
Nebula 1.11 [counts the jump to the close's counter as loss](bugs/sealed-close-counts-as-loss.md).

## What is left

A host with no state directory saves nothing, and neither does one that crashes before a new tunnel is written. It then fares as a Nebula does. That is worse than with the guess, which is deleted.
