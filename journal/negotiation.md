# Negotiating lanes without changing a byte for old peers

## The problem

Lanes are negotiated in optional handshake fields, and yet an older peer must get handshake bytes identical
to the old protocol's. An initiator cannot know who will answer, and a peer can be swapped between Nebula and
Laneway at any restart. So message 1 must be one that stock could have sent, and must still tell a Laneway
responder that it may offer lanes.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| A new field in message 1, as both of Nebula's multiport proposals have (fields 6 and 7) | Every release skips it, but the bytes are not identical, and the two proposals already disagree on what those fields hold |
| The header's reserved field | Not identical either, and a handshake's header is not authenticated |
| Remember who runs Laneway | Wrong after a rollback, and no help on first contact |
| Ask afterwards, inside the tunnel | Sends stock a type that it does not know, and costs a round trip. A test request with a payload is no way out: by its source, a long one panics 1.10 and older |
| A pattern in the low bits of Time | Stock compares Time, and few bits are free, so false matches would be common |
| A mark in the ephemeral key | Needs about 2^n key generations, at 50 µs each, for n bits |
| **InitiatorIndex = hash of the ephemeral key** | Chosen |

Stock draws that index at random, so any value is one that it could have sent. The mark has 32 bits and costs one
SHA-256. It is in the handshake hash: `TestChangingTheMarkBreaksTheHandshake` shows that altering it in flight
gives a failed handshake, not a tunnel without lanes. The responder's offer goes in field 1900 of the encrypted
message 2, and only in answer to a mark.

What it costs:

- The initiator cannot choose its index. On a clash with one in use it draws a new key: with 10,000 indexes
  in use, about once in 430,000 handshakes.
- Once in 2^32 a stock initiator looks marked and is sent a field that it skips. So the responder assumes
  nothing until the offer is used.
- Anyone who knows the hash can tell Laneway's message 1 from Nebula's. The certificate beside it is in clear anyway.

## Which stock?

"Identical" has two answers for a version 1 certificate: 1.10 and later add field 8 (`40 01`), and 1.9 and
older do not. The recordings confirm both. We initiate without it, which every release reads, and answer in the
form that was asked. So message 2 matches what each release would send to one of its own, and message 1 matches
1.6.1 and 1.9.5 exactly, and the later ones but for those two bytes.

## The lane handshake

| Option | Work for the responder | Verdict |
|---|---|---|
| IX again for each lane | a signature check, a key and three exchanges: 320 µs | 7,200 lanes take 2.3 s of a core, and nothing ties a lane to one base tunnel |
| Derive lane keys from the base's, with no handshake | microseconds (not built) | Not a session of its own: whoever learns the base's keys has every later lane |
| **NNpsk0, keyed by a secret of the base** | a key and one exchange: 141 µs in the same run | Chosen. 7,200 lanes take 1.0 s of a core |

With `psk0` the first payload is already authenticated, so junk is refused in 13 µs, before any curve
arithmetic. The prologue holds both base indexes in role order and an attempt number, so a message 1 from
another tunnel, role or attempt does not decrypt. Lanes use X25519 even under P-256 certificates, since no
static key takes part. A site that chose P-256 for compliance should know that.
