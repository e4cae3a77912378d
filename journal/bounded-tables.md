# Bounded tables

## The problem

A relay entry lasted as long as its hop. A server behind a relay, and the relay itself, kept one for every host that had ever called.
After 4,096 short-lived hosts no new one could connect, and nothing said so. The entries were kept on purpose, because Nebula refuses
a changed index.

## What Nebula does

Read in `relay_manager.go` of 1.6.1, 1.9.5 and 1.11.1, then run against those and 1.10.3.

| Event | 1.6.1 | 1.9.5 and later |
|---|---|---|
| A request with a new index, at the target | Rebuilds the entry | Ignores it, for as long as the hop lives |
| A response with a new index | Takes it | Takes it |
| A repeated request, at the relay | Answers by itself, and forwards to the target's old index | Asks the target again |
| A new handshake over an established entry | Sends it without asking | The same, unless a tunnel over that entry has ended |
| Its relayed tunnel ends | Drops the entry, and comes back with a new index | Keeps the entry and its index |

There is no message that ends an entry. The last row means that a 1.6.1 host cannot come back through a 1.9.5 relay, whatever the
target runs. A first version of the test had that pair in it, and failed for that reason.

## Options

| Option | Result |
|---|---|
| Expire idle entries, with random indexes | The host that stayed ignores the relay's next request: 1.9.5, 1.10.3 and 1.11.1 were all unreachable, and 1.6.1 was not |
| The same, with the index a salted hash of the hop and the far address | All four are reachable. But a 1.9.5 client behind a 1.6.1 relay sends its handshake to the index that the server has forgotten, for ever |
| **The same, and revive an entry when a handshake comes for its index** | **All 8 pairings come back, in 0.1 to 0.8 s** |
| Renew the hop, which is the protocol's one way to drop entries | Not built. It strands every Nebula that holds an unused entry, and not only the oldest |
| Keep a tombstone for each entry | Not built. It is the same table under another name |

Reviving needs no state. Message 1 carries its certificate in clear, so the server hashes each of its addresses, and a match with the frame's
index shows which entry it was. The server then asks the relay for that entry, and the client's next retry arrives.

A relay cannot do that, since a frame does not name its target, and a relayed tunnel may be silent for hours. So it keeps a pair while both
hops live, and drops both halves when either ends.

## Expiry was not enough

A host that crashes leaves an idle tunnel at the server, as with Nebula, and that tunnel keeps its entry in use. So a full table also evicts:
the longest idle of 8 entries, with its tunnel, if it has been silent for 5 s. `TestRelayServesMoreShortLivedHostsThanItsTableHolds` runs both
kinds of visitor. What remains: a Nebula whose entry a full *relay* has evicted is not told, and waits for its peer to call or its hop to be renewed.

## The other tables

`docs/scale.md` lists them. All but one already let entries go. The lighthouse's DNS names never left, and the full table dropped the
first name recorded, which is that of the longest-lived host. Now only departed hosts' names are dropped, after a week. Nebula keeps them for ever.

Of 17 tables, only conntrack, the four event queues and the handshake queue showed a count, and none was logged. They now share `bound.Counts`,
an array of atomic counters, so a table on the packet path neither logs nor allocates. One `bound.Watch` reads them at each sweep and status request.
A generic bounded map was the other candidate. The tables differ in locking and in what they evict, so it would have fitted three of them.

Caches that keep the latest few by design are not reported: early datagrams, fragment identifiers, the last 64 failed handshakes, and per-host
shares such as 100 waiting packets. One ping to an absent host fills those, and a warning would mean nothing.
