# A newcomer follows the README

The tester was a model that had not seen the project. It read `README.md`, `migrating.md`, `troubleshooting.md` and `architecture.md` of 667f8328, and then mended them itself.
No second newcomer has tried the result. It worked from a fresh clone, as root, on one core, with two hosts in namespaces on one bridge. It used neither systemd nor `scp`.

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
- `ping --help` said that a name needs a tunnel. It and `names.md` are now right. The error's wording is unchanged.
