# Speaking Nebula's protocol

## The problem

Half the fleet runs Nebula 1.6.1 to 1.11.1, and those hosts must see nothing new. Nebula has no
specification. What we started from was a reading of each release's source, never checked against a capture.
A test of our encoder against our decoder would pass with the same mistake on both sides.

## Codecs: protowire, not generated code

There are three messages: the handshake payload, the lighthouse message and the relay message. Generated
code was considered and not built. Protobuf's Go library does not promise stable bytes, and identical
bytes are a promise here. We also wanted `netip` values straight from the parser, lists cut at ten while
parsing, and the two address forms folded into one field. One reader of about 100 lines serves all three.

To check them, we played lighthouse, client and relay to real 1.9.5 and 1.11.1 processes and kept the
plaintexts they sent (`internal/wire/proto_test.go`). All 14 parse to what was configured and encode back
to the same bytes. That passed on the first run, so the reading of the source held. With a version 1
certificate, the two releases sent the same lighthouse bytes.

## Noise: the library, with two things kept from it

**Its Diffie-Hellman function.** flynn/noise passes private keys as bytes. In today's Go each use of
such a key rebuilds an `ecdh.PrivateKey`, which computes the public key again, so every exchange costs two
scalar multiplications. We hand Noise one-byte handles and keep the parsed keys (`keyring`).

| Answering one X25519 message 1, certificate check included (AMD EPYC, three runs) | µs |
|---|---|
| The library's `DH25519` | 399, 420, 433 |
| `keyring` | 250, 259, 263 |

For 900 peers that is 0.23 s of one core. An earlier run, on a busier machine, gave 320 µs for the same
step, 329 µs on P-256, 1.5 µs to parse message 1 without answering it, 141 µs to answer a lane, and 13 µs to
refuse a junk lane handshake. The same type lets keys come from a given reader, which
`ecdh.GenerateKey` no longer does, and a simulation needs that to replay.

**Its rollback.** A bad message 2 must leave the attempt usable, and the library has a checkpoint for
that. Reading it showed two returns that skip the rollback. We fed one state a bad reply, then the good one:

| First reply | The good reply, afterwards |
|---|---|
| One bit flipped | accepted |
| Cut to 40 bytes | fails to decrypt |
| All zeros (a low-order point) | fails to decrypt |

The index of an attempt is in clear in message 1, so one short datagram would have killed it. An attempt now
keeps only its ephemeral key and payload, and rebuilds the Noise state for each reply: a few hashes. As a
side effect an attempt is immutable, so workers need no lock.

## Where we differ from stock on purpose

- A message 2 with a bad certificate does not spoil the attempt. In IX, anyone who saw message 1 can write one.
- The certificate is verified before any key exchange, so a stranger costs at most a signature check.
- Stock forgets a host's addresses with its last tunnel. We stop serving them, but keep them as candidates
  for a minute, so a peer that restarts is found with every lighthouse down.
- An answer from a lighthouse about a host that we never reach expires after a minute, and there are at most 16,384.
- Addresses with port 0, and unspecified or multicast ones, are never tried or punched.
- DNS gives NXDOMAIN only for a name that has no address at all, whatever type was asked for.

## The lighthouse as a server

Answering a query, with its punch notification, takes 0.72 µs and three allocations (`BenchmarkQuery`). The
first design reused the output buffers, and was dropped before it was written: sending a message can start a
handshake, which makes a query, which would overwrite the list being sent. Nebula 1.11.1 spends about 13 µs
of CPU on each query, so system calls decide the rate, and three allocations do not.

That fast state machine did not make a fast lighthouse. With 16 clients on loopback, each keeping 16 queries
outstanding for 3 s, on a 32-core machine that was busy with other tests (three runs each, interleaved):

| Server | Thousand queries a second | CPU for each |
|---|---|---|
| Nebula 1.11.1, default settings | 82, 86, 84 | 13 µs |
| Laneway, sending from the control goroutine | 71, 73, 75 | 20 µs |
| Couriers: sealing there, and leaving the system calls to four goroutines | 274, 252, 281 | 19 µs |

The profile showed the control goroutine saturated: 78% of its time in the two sends of each query, and 8% in
`Discovery`. So the rate is set by how many threads send. Couriers bought their rate with cores, not efficiency.
They were built into the daemon, lost to a tuned Nebula, and gave way to answering on the thread that reads the query: see [roles.md](roles.md).

## How the proof works

`TestHandshakeBytesMatchNebula` runs a release and then Laneway on the same certificate and config, and a bare
Noise peer that uses none of our codecs records both messages of each. It masks the ephemeral key, the
sender's index and its clock, and compares the rest byte for byte. To see that it can fail, we put 1.11.1
in Laneway's place: it failed on the two bytes of the version field, and on nothing else.
