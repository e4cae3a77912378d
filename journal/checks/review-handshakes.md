# Review of the handshakes, keys and parsers

A model that wrote none of the code read it against the Noise specification (revision 34), our notes on Nebula's wire format and
its security fixes, and `docs/protocol.md`. It is a reading with tests, not a proof or an outside audit. [SECURITY.md](../../SECURITY.md)
has the resulting threat model.

## Noise and keys

No nonce or key reuse turned up, and nothing unauthenticated that ends a live tunnel.

| Rule | How it holds |
|---|---|
| No ephemeral key is used twice (§14) | An initiator tries several replies against one `e`, but encrypts nothing until one passes, and every path that installs a tunnel drops the attempt. A responder draws a new `e` for a replay, or repeats the same bytes |
| No nonce is used twice (§14) | One atomic counter for each key. A leg's sequence alone makes its nonce unique, whatever the generation does. Leg numbers do not wrap |
| Out-of-order messages need a replay check (§11.4) | One window for each key, entered only after the tag. A leg that has ended is refused by a floor |
| A PSK needs a fresh `e` before any ciphertext (§9.3), 256 bits, and no other use (§14) | NNpsk0, with a PSK under its own label from both of the base's keys |
| Earlier negotiation must be bound (§14) | The mark is in message 1's payload, so in the handshake hash. The offer is encrypted. The flag that takes it up is associated data |
| Invalid public keys | `crypto/ecdh` refuses points off P-256, and an X25519 result of zero |

Two things were left as they are:

- Nebula's key `K` is both an AEAD key and the input to HKDF. Strict separation would derive the AEAD key too, but the responder must
  read the first packet before it knows that the peer runs Laneway. We know of no attack on HMAC and AES or ChaCha20 sharing a key.
- Legs come from a secret that the lane keeps, so a new leg limits a key's use and adds no forward secrecy. A ratchet would need the
  receiver to step it up to 65,535 times for a forged leg number.

## Findings

Each has a test that failed first. Most are about bounds: a table had one, but counted entries and not bytes, or had no share for each peer.

| Who | What | Before | After | Test |
|---|---|---|---|---|
| Peer | A replaced tunnel stayed open while it carried relay frames, and only primaries were checked for expiry. So a host could keep an old certificate's groups | Open 10 s after expiry, with no end | Closed | `TestReplacedTunnelEndsWithItsCertificate` |
| Local user | The CLI searched `/tmp/laneway-UID`, which anyone can make, and so would show root a stranger's status and commands to paste | Found | Passed over | `TestFindPassesOverADirectoryThatAnotherUserCouldHaveFilled` |
| Stranger | Handshakes of up to 64 KB were queued, 4,096 in each of two queues | 60,000 bytes queued | Dropped above 9,001 | `TestLongDatagramsAreNotQueuedForControl` |
| Stranger | A waiting message 1 kept its parsed certificate. One of 8,205 bytes has 4,000 empty groups | 75,252 bytes held | 9,259 | `TestHelloHoldsLittleMoreThanItsMessage` |
| Stranger | Copies of a forged message 1 drew detours of message 2, to any source address. 20,000 messages in 30 s | 92,000 replies | 27,959 | `TestRepeatedMessage1IsNotMultipliedForLong` |
| Network | A datagram with a pending index drew message 1 to an address that `remote_allow_list` bars | Sent | Not sent | `TestHintDrawsNoHandshakeToABarredAddress` |
| Peer | One tunnel could fill the queue of authentic events, dropping other peers' reports | 8,192 places | 1,024 | `TestOneTunnelGetsOnlyItsShare` |
| Peer | Markers pass no firewall and make flows in the order guard. Eviction then raised other peers' floors | 86 of 200 honest flows lost a packet | 0 | `TestSenderThatFillsTheGuardLosesOnlyItsOwnFlows` |
| Peer | Relay requests for made-up addresses filled the relay's table of dials | It could reach no new host | Reached in 10 ms | `TestRelayRequestsLeaveRoomForTheRelaysOwnHandshakes` |
| Peer | Each query made the host sought punch at the addresses that the asker had reported. 1,000 queries | 9,000 punches | 72 | `TestQueriesCannotTurnAHostOnAThirdParty` |
| Peer | Each urgent probe was answered on 13 pairs. 5,000 probes in 0.5 s | 65,037 datagrams | 8,757 | `TestUrgentProbesAreNotMultipliedForLong` |

The simulation's hostile peer (`internal/sim/promise_rogue_test.go`) derives its keys and seals its datagrams from `docs/protocol.md`, with none
of the data path's code, and gets lanes. The page was wrong in one place: a responder does send a test request on an unconfirmed tunnel,
and it checks no Time.

Seen by reading, not measured, and listed as limits in `SECURITY.md`:

- A Head may name a segment size of 1. Refusing small sizes would break honest gateways, whose GRO can produce them.
- A forged leg number costs a key derivation and a receiver's allocation before its tag fails.
- Forged messages 1 from several addresses can evict a host's unconfirmed tunnel. Message 1 proves no key, so only a cookie would
  help, and Nebula has none.

## Fuzzing

The review added `FuzzHostilePeer`, which sets that peer on a whole lighthouse and relay and requires an honest host's flows to lose
nothing, and `FuzzLoad`, `FuzzInitFlags`, `FuzzEscape` and `FuzzParseFault`.

Each target ran with `go test -fuzz`, on one worker at the lowest priority, on a 32-core machine whose load average reached 70.
So the counts are low for the time, above all for the three targets that build whole hosts or tunnels. The `wire`, `config`, `dns` and
`offload` targets and `packet`'s `FuzzParse` ran at commit `2a08373`, and the rest at `f45324f`. The three that ran for 3 minutes
check no parser. No target found a failing input, in 129,680,136 executions.

| Package | Target | Minutes | Executions |
|---|---|---|---|
| `cli` | `FuzzLongFlagsChangesOnlyDashes` | 10 | 1,029,247 |
| `cli/certcmd` | `FuzzInitFlags` | 10 | 3,423,621 |
| `config` | `FuzzParse` | 10 | 1,164,245 |
| `dns` | `FuzzAnswer` | 10 | 3,613,962 |
| `firewall` | `FuzzAgreesWithModel` | 3 | 17,142 |
| `handshake` | `FuzzBase` | 10 | 1,952,174 |
| `handshake` | `FuzzLane` | 10 | 3,350,466 |
| `lab` | `FuzzParseFrame` | 10 | 3,954,829 |
| `lab/chaos` | `FuzzWireRecorder` | 10 | 2,782,174 |
| `lab/drill` | `FuzzParseFault` | 10 | 4,552,790 |
| `lanes` | `FuzzManager` | 10 | 643,897 |
| `logging` | `FuzzEscape` | 3 | 1,193,160 |
| `offload` | `FuzzSuper` | 10 | 6,617,037 |
| `packet` | `FuzzParse` | 10 | 17,991,163 |
| `packet` | `FuzzSum` | 3 | 4,885,286 |
| `pki` | `FuzzLoad` | 10 | 6,944,054 |
| `pki` | `FuzzVerify` | 10 | 5,934,803 |
| `plane` | `FuzzLanePayloads` | 10 | 151,335 |
| `sim` | `FuzzHostilePeer` | 10 | 14,793 |
| `wire` | `FuzzHandshakeLanePayload` | 10 | 6,941,034 (see below) |
| `wire` | `FuzzHandshakePayload` | 10 | 7,011,832 |
| `wire` | `FuzzHeader` | 10 | 8,761,908 |
| `wire` | `FuzzLaneMessage` | 10 | 6,069,845 |
| `wire` | `FuzzMarker` | 10 | 8,500,358 |
| `wire` | `FuzzMeta` | 10 | 6,837,876 |
| `wire` | `FuzzOffer` | 10 | 8,737,211 |
| `wire` | `FuzzRelayControl` | 10 | 6,603,894 |

A run marked "see below" reached its full time and then exited with "context deadline exceeded". That came from the fuzzing engine as
it stopped, and it saved no input.

All 28 targets ran again for 10 minutes at `f3b037d`, sharing 14 cores. 27 found nothing in 93,224,029 executions. `FuzzChase` failed after 3 minutes, on a
fault of its own: it took segments that the pacer had held for copies, though each was delivered once and in order. That input is now a seed, and the mended target found nothing in 10 minutes.
