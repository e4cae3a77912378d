# A newcomer follows the README

The tester was a model that had not seen the project. It read `README.md`, `migrating.md`, `troubleshooting.md` and `architecture.md` of 667f8328, and then mended them itself.
[A second newcomer](#a-second-newcomer) tried the result. It worked from a fresh clone, as root, on one core, with two hosts in namespaces on one bridge. It used neither systemd nor `scp`.

## Tasks

| Task | Result |
|---|---|
| The demo | Worked: 0.09 Gbit/s with lanes off, 0.73 with them on |
| A new network | Worked as written |
| Debian's Nebula 1.6.1 on that network's file | **Stuck**: "bytes did not contain a proper nebula certificate banner". `init` makes version 2 certificates. `init --help` had the cure |
| With `--cert-version 1`, swap Nebula for Laneway under a transfer of 50 Mbit/s | Worked. The connection lived, and its worst second had 36 Mbit/s |
| `laneway ping alpha` in the instant after a start | **Misled**: "no lighthouse answers for names, as Nebula's do not", though it ran Laneway. It works once the tunnel is up |

## A slow transfer

The tester set up three causes, so this was not blind. The README's "Go faster" row did not lead to the page that has `laneway status PEER`'s verdicts.

| Cause | Verdict |
|---|---|
| 30 Mbit/s on the sender's link | "the link of this host is full". Right |
| 30 Mbit/s in the bridge | "one path, which is full", and `lanes.stripe` "if there are other paths". Right, but nothing said how to tell. All the idle lanes had the same `QUEUE` |
| The program sent only 20 Mbit/s | "the limit is not known ... Look at the programs". Right |

## Where a change belongs

| Change | Guess from `architecture.md` | In the code |
|---|---|---|
| The rate at which a flow is heavy | `place` | `place/flow.go` |
| A new key | `config`, and `daemon` for a reload | `config/settings.go` |
| A new verdict | `doctor`, unsure | `doctor/cause.go` |
| A new metric | `metrics` | `metrics/samples.go` |
| Another DNS record | `dns` | `dns` |

All five packages were right, but only the first from what the page said. The rest were guessed from names, since its table covered only the control plane.

## Mended

- The README, installing and rollback say that Nebula 1.9 and older need `--cert-version 1`.
- The README links to the slow transfer's section, which now comes first on its page, begins each row with the cause in words, and explains equal queues.
- The table of where a change belongs covers the data path and the wiring too.
- `ping --help` said that a name needs a tunnel. It and `names.md` are now right.

## A second newcomer

This tester was a model too, and read only the README and the manual until it had given its answers. It worked from a fresh clone, as root, on one core,
with three hosts and a router in namespaces. It used neither systemd nor `scp`, and its task had already told it of the `ping` message. Nobody new has tried its mends.

| Task | Result |
|---|---|
| The demo | Worked: 0.09 Gbit/s with lanes off, 0.72 with them on |
| A new network, with Debian's Nebula 1.6.1 in it | Worked. But the README named `--cert-version 1` only below the command, and it counts only on the first run |
| Swap that Nebula for Laneway under a transfer of 20 Mbit/s, with half a second between them | Worked. The connection lived, and its worst second had 5 Mbit/s |

### A slow transfer, blind

A script drew one of four causes. The tester had written it, so it knew the four, but not the draw. It then ran the other two knowingly.

| Cause | Blind | Verdict | The tester's answer |
|---|---|---|---|
| A send buffer of 8 KiB | Yes | "short of CPU", at 2.1 Gbit/s | **Missed**: CPU, and no planted cause |
| 40 Mbit/s in the router | Yes | "one path, which is full" | Right, from the idle lanes' equal `QUEUE` |
| 12% random loss | No | "a path loses 11% of the packets" | |
| A cap of 40 Mbit/s | No | "the rate cap of 40.0 Mbit/s ... is full" | |

The first was a weak plant. With a round trip of 0.03 ms and both hosts on one core, the small buffer gave 2.5 Gbit/s, against 3.8 and 3.2 with the default.
So CPU was a fair verdict, but nothing pointed to the buffer, which cost a quarter or so. Small buffers on a long path were not tried.

### Where a change belongs

| Change | Guess from `architecture.md` | In the code |
|---|---|---|
| How fast a window grows | `window` | `window/steer.go`, `start.go` and `cubic.go` |
| Choosing among relays | `mesh/relay`, unsure: no row said | `mesh/relay/choice.go`, and `mesh/dial/relays.go` |
| A new quirk of Nebula | `hostmap.Quirks` | The same |
| A field that survives an upgrade | The owner's `inherit.go`, and `handover` from its name alone | Both |
| When a silent tunnel ends | `mesh/liveness.go` | Its `retest` |
| Port pairs behind a NAT | `candidates`, and `mesh/rendezvous` for the scan | The same |

The page now has the two that were guessed, and the README names `--cert-version 1` before the command.

### `ping NAME` just after a start

A lookup gave up 1.5 s after it began, even if no query had left for want of a tunnel, and blamed every silence on Nebula. Six plain restarts did not show it. A lighthouse paused for 2 s did.
Now only queries that were sent count, and the lookup waits for a tunnel within the ping's 5 s. If none comes, it names the lighthouse that does not answer.
A host with no lighthouse says so. Simply waiting 5 s for every silence would have slowed each error on a network with Nebula lighthouses.
Three of the four cases of `TestPingByNameWaitsForTheLighthouse` failed before.

### A configuration as people save it

Of 26 variants of a file from `init`, `-test` printed the same for 18. It refused four: a Markdown fence, a no-break space and a tab by name, and an empty file by its missing keys.
It accepted `port: "0"` and `TRUE`, and printed them as typed. The other two dropped an optional key on purpose. None crashed it.
