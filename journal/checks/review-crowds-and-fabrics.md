# Review of the changes after 0.1.0

A model that wrote none of the code read the product's changes from 805f6e7 to 409eaad. It looked for wrong delivery first, then loss, leaks, panics,
races, and hosts that are worse off than under Nebula. It is a reading with tests, not a proof. All runs were on three cores of a busy 32-vCPU VM.

## What was looked at

| Part | How |
|---|---|
| Workers and rests, super-packet sizes, BIG TCP, the cipher, `plane` | Read. The race, order and upgrade tests also ran with every socket forced to rest half the time, since the race test's load is too light for rests. The cipher was only read |
| `mesh`, `wire`, the handover, `uplink`, `nic`, `udp`, the firewall, the package's and the fleet's scripts | Read |
| `path`, `compat`, `lanes` | Skimmed, before they were rewritten. `schedule` was not read |
| Release 0.1.0's own binary | Five handovers up and down under load, with three of eight paths dead, twice: lanes stayed up, and there was no handshake, duplicate, reordering or reused nonce. No test in the tree runs it |
| `GOMAXPROCS` of 1, 2 and 3 | Three upgrades each under 680 Mbit/s lost no datagram of 12,000 |
| Everything at once, simulated | 250 seeds of 60 faults: dead, lossy and narrow paths, new delays and hashes, restarts, upgrades, pauses, renewals, closes, new addresses and NATs, and slow key exchanges |
| Fuzzing | 20 targets for 30 to 70 s each: all of `wire`, `handshake`, `handover`, `offload`, `packet`, `plane`, `nic`, `lanes`, `firewall` and the simulation. The hostile peer's got only 600 inputs in that time, and the plane's 25,000 |

## Fixed

Each has a test that failed first.

| Bug | Cause | Fix |
|---|---|---|
| A renewal between Laneway hosts lost packets, as `no_epoch`, in 1 real run of 18 | The new tunnel took the old base's quicker path. Its data overtook the Epoch datagrams, and raced the first probe, which another thread reads | The epoch is declared again on the leg where data begins. Then 48 runs of 48 lost none |
| An upgrade during a drain let up to 111 datagrams reach Nebula out of order | The successor knows of no drain, and sent on the new path at once | The drain ends as a forced move first, which drops what it held. Handing it over would need sealed datagrams in the format |
| With `punchy.respond`, a caller was never called back if another peer had one of its addresses | Any tunnel at that address counted as the caller's, and private addresses repeat | Only its own counts |
| A host that forwards only IPv6 got the smaller super-packet limit, so the kernel would cut full forwarded ones into segments | Only IPv4's switch was read | Both are. The cost was not measured |
| The parser of route replies panicked on a short link message, which the kernel does not send | The library takes the header's length from the type | Other types are refused |

The plane's fuzz target could not reach the joining of super-packets, and now does. The manager's crashed in its own harness, which had no alarm.

Two more were mended with the path manager. With `lanes.open: always`, a search for lanes that could not open sent 4,572 datagrams in each 10 idle minutes,
and kept `tunnels.drop_inactive` from ever closing the tunnel. And a busy Nebula peer that kept roaming grew the record of its paths without bound.

## Left

- **Nebula can go back to a tunnel before any data has come on the one that it left.** After crossed handshakes it may use A, B and A within 300 ms. If all of B's data
  waits at a gap or a relay, B is ranked last, and its packets follow later ones: 2 seeds of 250. Refusing to rank a tunnel by data that has waited would cover only the gap,
  and lose packets at ordinary changes. The promise now says so.
- **One run with forced rests lost 30 datagrams as `late`** at a renewal, with three tests on three cores. It did not recur in 66 runs without them. Its cause was not found.
- **A daemon in a VRF** looks up routes in the main table, by reading. This kernel has no VRF to try that on.

## Wrong guesses

- "Nonces are reused" in 17 seeds. The check names a key by its index. In each, a responder had answered one message 1 twice, as after a restart, which gives one index new keys.
- "Two tunnels' data is reordered at Nebula" in 2 seeds. The test had shortened the link's delay under the packets, as a trace of one shows.
- "A dial that hands on its message 1 shares it between two jobs." It can, but reading a reply changes nothing in the attempt.

## A second review, of the one manager

Another model read [the one manager](../one-manager.md) (a1087f3 and bfffd67), and put `compat`'s rig through 3,000 random walks of faults, loads and pauses.
`TestAnyFaultsLeaveAMonitorThatWorks` keeps 600 of them. None had a busy loop, or failed to leave a dead path afterwards. Each defect has a test that failed first.

| Defect | Shown by | Fix |
|---|---|---|
| Where a search must send tests, their late replies began the next search, for ever. With a round trip of 150 ms, an idle tunnel sent 50 to 100 tests a second | 4 of 1,500 walks that ended idle | Such a reply counts only against tests that left no later than it |
| A search that ended with the path in use left an idle Nebula sending to the last port tested | 87 of 114 short outages | One more test follows. Without the fix above, 61 still failed |
| After one long datagram, an idle tunnel to a peer that sends no recv_errors was probed each 30 s for ever | 263 of those 1,500 walks | The probe covers that data |
| A recv_error could answer a test, as both took IDs from one count. So another address could be proved without a key, and be sent the sealed data | Reading | Only probes can be found by index |
| A dial that was told "later" handed that on to the next, so no other port was ever tried. If the listen port's path then died, the pair had not met after 150 s | Reading | It ends with the dial. A hub that is slower than a whole dial is again sent copies at the usual pace |

Two limits stay. Just after a handshake that took 1 s or more, one dead path costs 2.5 s at the median and 3.4 s at worst in 100 seeds, against 0.3 s. Seven of eight cost up to 5.5 s.
And a search by tests that gives up, with no reply on any path, may leave the peer at another port until we next send.
