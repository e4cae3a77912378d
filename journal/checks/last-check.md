# The last check

The author is a model that wrote none of the product. It checked a fresh clone of `fe2edc7`, on eight cores of a busy machine.

**Promises 1, 2, 3 and 5 held. Promise 4 did not always hold, even between Laneway hosts.** One of its misses fits no known issue: a flow of bursts stayed on a narrow path for 3.0 to 3.2 s.

## The README

Its commands were run as root, since the machine has no `sudo`.

| Step | Result |
|---|---|
| `go run ./cmd/lanelab demo` | 0.75 Gbit/s with lanes off, 6.06 with them on, and 5.32 with a dead path, after a stall of 232 ms. Byte-exact, and no namespace was left |
| `CGO_ENABLED=0 go build -o laneway ./cmd/laneway` | It builds. Git does not ignore the file |
| `./laneway -config /etc/nebula/config.yml` | It replaced Nebula 1.6.1, 1.9.5 and 1.11.1, each on that release's example config with the lighthouse's addresses filled in. Open transfers outlived the swap and the swap back, byte-exact, and stalled for 0.42 s at most |
| `./laneway status` | It showed the Nebula peer and "No problems". Two of the three runs had dropped one packet as `late`, which was not traced |

## The recorded runs

These are [earlier testers' scripts](recorded-chaos.md) with their own checkers, on fresh seeds. No run was repeated or left out. Those in bold exited with a failure.

| Command | Seeds |
|---|---|
| `record-chaos --load 0.15 --fleet new` | 864436, **653299**, 409781, 272801, 172750, **363178**, 507391 |
| `record-chaos --load 0.15` | 194560, **328710**, **252426**, **624408**, **153050**, 487750, **840117** |
| `record4-chaos` | **208957**, **589839**; **731905** with `--nebulas 36`; 915226 with `revoke` left out of `--ops` |

The first two rows had 211 faults, 3.0 million packets and 3,200 transfers. The third had 90 steps and 515,000 datagrams.
No packet came twice, damaged or to the wrong host, and no transfer was wrong. None was reordered between Laneway hosts.
No Nebula was seen to get a lane's bytes or keep a second tunnel, and no lane outlived its tunnel.

These are all the reports with this build at an end.

| Seed | Report | Known issue |
|---|---|---|
| 653299 | Seven paths of eight turned narrow. A flow of bursts between two hosts of this build lost everything for 3.0 s | **None fits.** See below |
| 363178 | Relayed flows to two idle hosts behind NATs stalled for 4.3 s and 5.0 s. The second then paused, and first got through after 10.4 s. Six paths from the relay were dead at first, and the lighthouse had just restarted | [No way to ask](../bugs/nat-with-no-way-to-ask.md), [most paths dead](../bugs/nat-and-most-paths-dead.md) |
| 363178 | A paused sender's TCP packets were "lost with no drop" | None needed. It woke to three dead paths, which dropped 283 of its data packets. The checker looks for drops only around the time that a packet was written |
| 840117 | With seven paths dead, flows from behind NATs stalled for 3.6 s, and from a 0.1.0 for 3.3 and 10 s | [Most paths dead](../bugs/nat-and-most-paths-dead.md). The 10 s fits loosely: that flow left a NAT, and its sender was upgraded meanwhile |
| 328710, 840117 | Stalls of up to 5.5 s after a restart or crash behind a NAT, with five or seven paths dead | [First contact](../bugs/callers-and-slow-hubs.md) |
| 624408 | Stalls of up to 9 s with a 1.6.1 behind a NAT, whose path was dead. Two packets were lost as we called it again | [It has one path](../bugs/nebula-in-a-nat-has-one-path.md) |
| 624408 | TCP waited 5.9 s after a Nebula's acknowledgement was lost as paths died | [TCP with Nebula](../bugs/tcp-stalls-with-nebula.md) |
| 153050 | TCP from a 1.10.3 stalled for 4.4 and 9.4 s. Its long packets were lost, with six paths dead and a seventh narrow | The same, and [a degraded path](../bugs/nebula-stays-on-a-degraded-path.md) |
| Eleven seeds | TCP waited after a host's outage: up to 13.5 s between hosts of this build, and 26.8 s from a Nebula. The checker excuses this | [After an outage](../bugs/slow-after-an-outage.md) |
| 328710, 252426, 624408, 153050 | Packets from a Nebula came out of order just after its handshake | No row. [Promise 2](../../docs/promises.md#2-a-flow-arrives-in-order) leaves out Nebula's handshake queue |
| 208957, 589839, 731905 | A revoked host's traffic resumed 3.7 to 5.7 s after it had a new certificate | [The refused call must end](../bugs/corrected-certificate-waits-for-a-long-call.md). The row names only a raised `handshakes.retries`, and this was the default |

**The narrow path.** The flow sent 30 datagrams of 1,200 bytes at once, twice a second. Its lane stayed on a path of 1,280 bytes and lost 210, while the pair's other traffic had found the wide path within 0.7 s.
`final4-bursts-stay-on-a-narrow-path` gives three such pairs that fault four times. In three runs the longest stalls were 1.5, 3.2 and 1.5 s, and no steady flow stalled for a second.
With three narrow paths nothing stalled for a second, and with seven dead ones the longest was 2.0 s. b7a7fb0 stalled for 4.5 s, so it is no regression.
A first version with less traffic gave 2.0 s, and 4.5 s on b7a7fb0. The cause was not traced. [Promise 4's scope](../../docs/promises.md#4-flows-resume-within-3-seconds) allows it, but the known issues lack it.

## Is the README wider than what held?

Promises 1, 2, 3 and 5 are not. Promise 4 is, if read without its links, and the Limits leave out NATs and narrow paths. These words would make them true.

| Where | Words |
|---|---|
| Promise 4 | "Flows leave a dead path or link within 3 s, if another works, but for the limits below." |
| The fourth limit | "A path that flaps, loses packets or drops long ones is usually, but not always, left within 3 s. Even a dead one can take longer under overload, at first contact or after a restart, behind a NAT when many paths are dead, or with a quiet Nebula peer. A Nebula behind a NAT cannot leave its path. TCP's own timeout can stall it for longer still, with Nebula or after a host's outage." |
| A new known issue | "If most paths turn narrow, a flow of bursts between Laneways can stay on one for over 3 s" |
| The corrected certificate's row | "A corrected certificate waits for the refused call to end: up to 9 s by default, and 47 s with `handshakes.retries: 30`". The 9 s is that bug's own figure |

## Not done

`scripts/test`, the release build, the packages, the Figures and the other Limits were not checked. Nor were several links, IPv6, forged packets, or the times within which state expires.
No new checker was written. Seeds 653299, 363178, 624408 and 153050 were followed in the packet records. The rest were matched by logs and the faults' times, and 840117 by those times alone.
Nebula's reordering was taken on the checker's word, without comparing counters.

## Afterwards

The README has taken those changes, and the narrow path is [a known issue](../bugs/bursts-stay-on-a-narrow-path.md). [One fix](../bugs/quick-answer-hides-a-dead-path.md) came after the commit that was checked.
