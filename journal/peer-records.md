# What is known of a peer's paths belongs to the peer

## The problem

Fourteen open bugs were put down to one cause, in two halves.

- **Each tunnel forgot.** Routes, widths and hold-downs were the tunnel's, so a renewal copied them by hand, in four places. What nobody had thought to copy was lost.
- **A run of answers decided.** A link was taken again after 13, 24, 108 or 111 answers, by how it had been left and to what kind of peer. Trials never end, so a short run passes by luck. A long one never passes where every link loses a little.
  Each fix had chosen another length, and [undone](bugs/lossy-first-link-is-taken-again.md) the last.

## The design

`path.Record` is a field of the peer. Every lane driver and Nebula monitor of that peer reads and writes the same one.

| It holds | For | Written by |
|---|---|---|
| The last answer, and the round trip | Each path and link | `Probes`, and reports of data |
| The loss, as its last 24 intervals | Each path and link | Short probes, and data that lost nothing |
| Why and when data left it | Each path and link | `Manager`, and the driver for a lossy link |
| The width | Each link | The search for it |
| The route of each lane, and a Nebula's alias | The peer | The primary tunnel |

A link is all the paths between two addresses by one next hop. There are at most 128 paths and 32 links, and an idle peer keeps only the paths that it uses or has lately left. One of each takes 760 bytes, or 7.6 MB for 10,000 peers. The record has no timer.

| Where to keep it | Against | Kept |
|---|---|---|
| Share the `Path`s themselves | Two tunnels overlap at each renewal. The old one's unacknowledged data would fail the new one's path, and each would leave gaps in the other's probe numbers | No, not built |
| A table of the host's, which outlives the last tunnel | It needs expiry, against the promise of no orphaned state. [One bug](bugs/new-tunnel-begins-on-a-mute-link.md) would gain, and [another](bugs/restarted-nebula-gets-a-stale-alias.md) shows that such knowledge can be wrong | No, not built |
| Facts with the peer, and the state of searches with the tunnel | `Path.Answered` stays beside the record's, as only a tunnel's own probes may validate a path | Yes |

Loss is kept as intervals (RFC 5348), and not as an average or a score. Any test can then be run on it afterwards, against any reference.
Lost data is left out, as it may have caused its own loss. So are lost long probes, which may have been too long.

### One comparison

`Loss.between` is Wald's sequential test, read back from the latest sample until the odds are 22,000 to 1. No run outweighs the losses just before it, and yet old losses stop counting once enough has arrived since.

| Question | Good rate | Bad rate | Clean answers that it takes |
|---|---|---|---|
| Is a cheaper link as good as the one in use? | That link's | 5% more than twice that | 188 |
| Is the link in use lossy? | 2.5% | 10% | |
| Is another better than that? | A quarter of its loss | Its loss | 81, at 15% |
| May a flow move to a path that has lost probes? | 5% | 30% | 33 |

Runs of 60 in which a tunnel with Nebula was back on its first link within 30 s, with the median time, in the rig of package `compat`:

| The first link, and the backup, lose | Before | Odds of 3,000; ends at a loss | Odds of 22,000; ends at four | A clean backup counts as 0.2%, not 1.5% | Both links are probed (kept) |
|---|---|---|---|---|---|
| After an outage: 0, 0 | 60, 2.1 s | 60, 2.1 s | 60, 2.4 s | 60, 2.8 s | 60, 2.8 s |
| 2%, 0 | 60, 2.1 s | 60, 8 s | 60, 3.7 s | 47, 15 s | 41, 23 s |
| 6%, 0 | 60, 6 s | 3 | 3 | 0 | 0 |
| 10%, 0 | 39, 23 s | 0, and 1 in 2 minutes | 0 | 0 | 0 |
| 3%, 3% | 60, 2.7 s | 57, 14 s | 60, 7 s | 58, 12 s | 60, 3.4 s |
| 10%, 10% | 37, 20 s | 56, 18 s | 56, 14 s | 56, 14 s | 58, 6 s |
| After 12% of loss: 4%, 4% | 58, 8 s | 45, 22 s | 56, 14 s | 51, 20 s | 60, 8 s |

The fourth column was forced by `TestALossyBackupDrawsNoLanesFromASoundOne`, where 2% must not pass beside a clean link.

**A wrong guess.** At first a loss was recorded only when a later answer showed the gap. But probing stops at a loss, so the clean spells of a link that lost in bursts added up to a clean record. The first losses after an answer now count when they time out.

### The best other path

A path in use may lose 5% more than twice a reference. That was the mean over the spare paths, which is high where most are lossy. Simulated, with a slow flow each way:

| Reference | Six paths of eight lose 30%: faults of 1,800 that outlast 3 s | Every path loses 10%: control datagrams a second |
|---|---|---|
| The mean | 28 | 117 |
| The mean, with a tolerance of at most 20% until a search has failed | 16 | Not run |
| Likewise 15% | 8 | Not run |
| The best path that the sequential test tells from the mean | 25 | Not run |
| The best path with 13 answers in a row | 11 | 251 |
| Half way between that and the mean | 7 | 136 |
| That best path, but no less than 5% | 9 | 124 |
| The best path whose run lacks four losses that the mean would give it | 7 | 125 |
| The same, unless a queue stands (kept) | 8 | 122 |

The sequential test is too strict here, as a search gives no path enough probes. The best of many short runs is luck. The last five differ by chance in the first column.
The queue came from an overloaded Nebula, which drops in bursts: one seed moved 14 tunnels of 100 where the mean moved 2.

Neither this nor the longer proof moved any median of `simbench` by more than 0.1%, in `clean`, `wan40`, `policers`, `unequal`, `reroute`, `trunk` and `zipf`, with 10 seeds.

## What it replaced

In `lanes`: the driver's `predecessor`, `resume` and `former`, `inheritMTU`, `takeOverPaths` and the exception for a relay's cap. In `path`: `Lossless`.
In `compat`: the flags `lossy`, `narrow`, `heldDown` and `proved`, the run of 111 with three forgiven, and the copying of the hold-down and the alias.

## What it did not

- A search still asks a spare for 37 answers in a row, or 111 on a backup toward Nebula. Those are trials of a fixed size, sent at once, and not repeated without end.
- The pairs of addresses and the routes that the peer has opened are still the tunnel's. A renewal passes them on, with the demand for lanes, in `succeed`.
- An upgrade hands over the base's width, a Nebula's hold-down and its alias. The loss is learnt again.
- The width in force is still one for all of a tunnel's lanes.

| Bug | Outcome |
|---|---|
| [lossy-first-link-is-taken-again](bugs/lossy-first-link-is-taken-again.md), [mended-link-is-tried-seldom](bugs/mended-link-is-tried-seldom.md), [nebulas-renewal-returns-to-our-bad-link](bugs/nebulas-renewal-returns-to-our-bad-link.md) | Cured by the record |
| [lossy-link-is-not-left](bugs/lossy-link-is-not-left.md) | Cured between Laneways |
| [common-loss-passes-for-usual](bugs/common-loss-passes-for-usual.md), [slow-flows-land-on-a-lossy-path](bugs/slow-flows-land-on-a-lossy-path.md) | Rarer |
| [lossy-link-narrows-the-tunnel](bugs/lossy-link-narrows-the-tunnel.md), [full-relay-cap-passes-for-a-narrow-path](bugs/full-relay-cap-passes-for-a-narrow-path.md), [idle-lanes-lapse-at-a-nat](bugs/idle-lanes-lapse-at-a-nat.md), [bursts-stay-on-a-narrow-path](bugs/bursts-stay-on-a-narrow-path.md) | Cured, but by other means: the guess at their cause was wrong |
| [most-paths-lossy](bugs/most-paths-lossy.md), [lossy-network-fills-a-nat](bugs/lossy-network-fills-a-nat.md), and the two above that follow a Nebula's restart | As before |

The measurements and the losing designs are in `experiments/path-records`.
