# Reviewing the changed tests, and the duplicates

A test that fails may be replaced only by one as strict, and someone other than its author must check that. This is that check, made by a
model that wrote none of the code. Runs were on a 32-vCPU VM at a load of 120 to 190.

## Tests that were changed after they failed

| Change | Was the test wrong? | As strict? | Now |
|---|---|---|---|
| Reordering from a stock sender is forgiven within 1 s of its handshake | Yes: two Nebulas show it too | No: any amount passed | At most 100 packets for each handshake, which is Nebula's queue in the source of 1.9.5 and 1.11.1 |
| Spraying must last over 1 s | Yes: one move interleaves two ports | No: bouts of 0.9 s passed | The limit of 50 changes a second is back beside it, with changes within 5 ms counted as one |
| Growth tests are held to one CPU | Yes: a new worker is not a leak | For tunnels. They no longer see what only several threads do | Kept. See the leak below |
| `address_hints` is not an orphan | Yes: hints outlive a tunnel by a minute, on purpose | No: no test of whole hosts saw them go | The simulation requires that they do (`Forgotten`) |
| 90 s for clean-up, from 45 (30 in chaos runs) | For one timer, which ends the report of a failed handshake | No: every table got 90 s | 45 s, and 90 only for that timer. The simulation requires that tunnels, lanes and indexes are gone after 1 s |
| The simulation does not hold stock receivers to order | No: its stock hosts run our own guard | No | Restored. 500 seeds of the random faults show no reordering |
| The simulation runs two seeds, from three | No reason was given | No | Three again |
| An 8 MiB buffer for Nebula in the preferred-range test | Doubtful: it predates pacing | No: untuned peers are the common case | Restored, and passed 3 of 3. Two of those runs lost 2% of the UDP to Nebula, which this test does not bound |
| The peer renews first in the CA rotation | For 1.9.5: `AddTrafficWatch` returns early for a tunnel that has already sent | No: Laneway pairs lost the initiator's renewal | The first order for Laneway pairs, and the new one for 1.9.5 |
| One captured frame will do, from 100 | Yes: a transfer may fit in a few frames | No | 100 again, with pings to make them |
| `carry_test` lets 1 ms pass for pacing | Yes | Yes | Kept |
| The allocation test warms up for 1,000 rounds | Yes: the pace has to rise | No: the warm-up alone met the count of writes | Only measured writes count |
| The firewall comparison waits for refusals, with `tun.uso` off | Yes: its tap saw datagrams before the kernel parted them | Stricter: drop counters must match too | Kept. `TestNoFramingGetsPastTheFirewall` has the super-packets |
| Orphan tests silence TCP first, and wait for empty tables once | Yes: retries opened new tunnels | Yes | Kept |
| A storm's lanes are counted at its target | Yes | Yes: it also counts bases | Kept |
| The end-to-end test process runs without the race detector | It is the network and the load, and the daemons were never raced | Stricter: one test now races the daemon | Kept |
| A 4 MiB buffer for Nebula in the reload test | Yes: it bounds the reload's loss, and counted Nebula's own | For the reload. It says nothing now of an untuned peer | Kept |
| The forgery test opens its first tunnel through the API | Yes: a late answer to a ping reopened it | Yes | Kept |
| A replay may be counted as `too_old` | Yes: the load moves the window on | Yes: the window gives both reasons, and the order guard neither | Kept |
| The test of slices under loss has super-packets 24 kB longer | The design changed: shorter ones are not sliced | Yes | Kept |
| A longer device queue for a Nebula sender, in the two tests that bound loss | Yes where paths swap: its own device dropped the packets, before any was sent. In the reload test that is only inferred | Yes: Laneway's settings and the limits are the same | Kept |

No restored check failed. The review did find two faults:

- **Read buffers that nothing freed.** They are mapped outside Go's heap, yet the spare ones sat in a `sync.Pool`, which drops what it holds
  at a collection. This was found by reading. The growth test weighs the heap, on one CPU, so it could not have seen it. Spare
  buffers are now kept for good.
- **A stall of 3.2 s, in 1 seed of 500** (`go test ./internal/sim -run Promises -sim.seed 344`). A path died 3 s after handshakes had crossed with
  a stock peer, while each end sent on a different tunnel. Our reading of the log is that only our own moved.

`pki.Identity.Verify` was a third kind of weak test. It repeated what the handshake does, and nothing else called it, so its tests and its fuzz target
proved nothing about the daemon. Both now go through `Claimed`.

## Logic written twice

| Twins | Verdict |
|---|---|
| Four copies of a sleep that a context ends | One, `traffic.Sleep` |
| Key generation in `lab` and `pki` | The lab uses `pki` |
| The limits of a segmented send in `plane` and `udp`, and the virtio header's length in `tun` and `offload` | One each |
| `firewall.NewPeer` and `PeerOf` | The first had no caller, and is gone |
| Minting in `lab` and `pkitest` | Kept. One is seeded and panics; the other is random, returns errors and writes PEM for any release |
| `nstest` and `lab/netns` | Kept. One moves a test's own thread, so that it can drop privileges; the other holds many namespaces by descriptor |
| Headers and checksums in `lab/chaos`, `lab/fabric` and `packettest` | Kept. A checker must not share the code that it checks |
| Token buckets | Four come from `x/time/rate`. `lanes` has one of a few lines for urgent probes. The pacer's changes its rate every 10 ms, on the data path, and the lab's are the kernel's or eBPF |
| The heaps in `lanes` and `mesh/timer` | Kept, though one would do. They break ties differently, so merging them changes what every seed replays |

No file of ours passes 400 lines. The type nearest to knowing everything was `lanes.link`, with over 90 methods in 16 files. Each concern has
its own fields and file, but any can reach the others. It is the first thing to split.

## Splitting `lanes.link`

It had grown to 113 methods. It now has 12, and only wires together parts that each own their state, none with over 13. The code grew by 5%, in declarations and wiring.
To show that nothing else changed, 811 traces of the simulation were compared before and after, covering 98% of the package's statements. All matched.

The four home-made token buckets became one. `x/time/rate` does not fit, as they are overdrawn and paid into. That work found a bug: each time lanes reopened, all that the tunnel
had ever sent was paid into the probe budget again. The same traffic cost 2.1 MB of probes after large transfers, and 1.23 MB before them. It now costs 1.23 MB both times.
