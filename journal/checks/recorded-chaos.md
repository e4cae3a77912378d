# What the recorded chaos runs reported, and why

`record-chaos`, a script by a tester that is a model, runs nine hosts of mixed software under random faults, and judges their record by the brief's words.
A fixer, also a model, traced its reports. The records of the first six seeds had not been kept, so each was run again at under half the load.
A seed fixes the faults but not the ports, and most reports came back.

| Seed | Report | What the wire shows | Verdict |
|---|---|---|---|
| 405795 | Reordering from a Nebula that has just restarted | Its 46 datagrams left in the order of their counters, and were delivered in that order. It had sealed a new packet ahead of its handshake's queue | Nebula's own |
| 475172, 436677, 34351, 614522 | The same | Each also follows a Nebula sender's handshake, and the late packets had waited for it. The counters were not compared. In 34351 the checker does not name the queue | Taken for the same |
| 34351 | Loss with no drop, to a 1.6.1 | Its way back died. The failover took our direction from 41 to 3 ms, and Nebula did not deliver the three packets of the flow that were overtaken | Allowed: not a move by choice. The checker looks for drops in one direction only |
| 122273, 436677 | Stalls with a 1.6.1 behind a NAT | In 122273 all that it sent took one path, and our probes from 111 other ports drew no answer. In 436677 the stalls end with the faults | [Known](../bugs/nebula-in-a-nat-has-one-path.md) |
| 614522 | Loss with no drop, to such a 1.6.1 | Its one path was dead, we called it again, and it dropped the tunnel in use | The same |
| 122273 | The same, 0.7 s after its path mended | It did not come back. A small fleet showed such losses around each call | Probably the same |
| 436677 | Loss with no drop from it, 0.65 s after its path mended | It did not come back. In a small fleet the pair had gone to the relay, and lost packets 0.7 s after the path mended, as it went direct. That was 20 ms of them, and the report has 560 | [Our bug](../bugs/nebula-loses-as-it-leaves-a-relay.md), which may not be all of it |
| 436677, 475172 | Stalls after a restart behind a NAT, with four to seven paths dead | The call to the lighthouse, or the relay, tried one more port at each retry, and took 9 and 3.3 s | [Known](../bugs/callers-and-slow-hubs.md). 475172 also showed [a bug of ours](../bugs/replies-repeat-dead-ports.md) |
| 859951 | Stalls after a crash, with seven paths dead | The lighthouse was reached in the wide round, after 3 s. A peer behind a NAT found no port that worked both ways | Known: [first contact](../bugs/callers-and-slow-hubs.md) and [NATs](../bugs/nat-and-most-paths-dead.md) |
| 1016838 | A stall of a relayed host behind a NAT, with six paths dead | Its probes reached the relay from 8 ports, and all 8 ways back were dead | [Known](../bugs/nat-and-most-paths-dead.md) |
| 1016838, 475172 | A stall on a hop between two 0.1.0 hosts | Neither sent a probe for 4 s or more, as only frames were lost | 0.1.0's own |
| 614522 | A stall after a Nebula relay's crash | The relay and a 1.6.1 took over 5 s to meet again | Nebula's own |
| 862996 | A stall of 4.9 s toward an idle, relayed host behind a NAT, with four paths dead | The relay's and the lighthouse's paths into it were both dead. The host opened its spare paths to the lighthouse a second into the stall, but the lighthouse searched only 6 s later | [Known](../bugs/nat-with-no-way-to-ask.md) in kind. The wait fits [a notice that nothing awaits](../bugs/notice-on-a-dead-path.md), but was not followed in this seed |
| 862996 | A stall of 6 s after a crash behind a NAT | It took 2 s to reach its lighthouse, and 3 s more until data passed | [First contact](../bugs/callers-and-slow-hubs.md), for the first part. The second was not traced |

**Not traced.** In 1016838, a stall of 5.9 s toward a 0.1.0 behind a NAT, which did not come back. In 436677 and 859951, stalls between a Nebula and a 0.1.0, where no host ran this build.
TCP's stalls were not looked at apart from their pairs' UDP.

**Fresh seeds** after the fixes: 614522, 859951 and 862996 are above. 433451 reported nothing, and nor did 621243, 683424, 720085, 779489 and 992783 with this build on every host.

## At 8cc0b06

These were judged from the faults' times and the logs, and not on the wire. Of six fresh seeds, 601376 reported nothing, and nor did 397944 and 93035 with this build on every host.

| Seed | Report | Beside it | Taken for |
|---|---|---|---|
| 466539 | Stalls of 3.1 s with a Nebula behind a NAT | Seven paths were dead for just that time | [Known](../bugs/nebula-in-a-nat-has-one-path.md) |
| 46641 | Stalls of 3.1 s after a restart behind a NAT | Seven paths were dead | [Known](../bugs/callers-and-slow-hubs.md) |
| 896585 | Stalls toward a host that had crashed behind a NAT | It took 4 s to reach its lighthouse, and 45 s to reach its relay | [New](../bugs/host-does-not-call-its-relay.md). Two runs of b7a7fb0 lacked it, which suggested a regression, but three more all had it |
| 896585 | Stalls of up to 17 s after the lighthouse's crash | Seven paths were dead for 12 s more | [Known](../bugs/nat-and-most-paths-dead.md). b7a7fb0 stalled as long |
| 9103, with `--seconds 100 --load 0.03 --gap 2` | One lane datagram to a Nebula, in two runs of three | The host had been swapped to Nebula 25 s before, and the run was ending | Allowed by promise 3 |
| 9103 | Two fragments out of order at a paused Nebula, in one run | They left while the network swapped packets | Allowed by promise 2 |
| 9103 | A TCP stall of 4 s toward a Nebula, in two runs | It began under 2 s after that host's outage | [Known](../bugs/slow-after-an-outage.md) |

## Seed 382291

It broke B4 and C7 at b3d6fa5, and again in two later runs, with `--load` 0.15 and 0.4. Every report concerns one Nebula 1.9.5 behind a random-port NAT.

| Report | What the record shows | Verdict |
|---|---|---|
| Its long packets to us stalled for 6.0 s, and TCP for 4.0 | Its path was narrow for just those 6 s. All its 1,607 datagrams took that path, though we sent to it by 33 port pairs | [Known](../bugs/nebula-in-a-nat-has-one-path.md) |
| In the other run, TCP took up to 19 s to connect | Its path flapped for 18 s. All its 8,775 datagrams took that path, though we sent by 129 port pairs | The same |
| In both, a relayed flow to it stalled for 4.3 s after its restart | In the first run's logs, the 1.10.3 relay had our requests throughout, and its call into the NAT timed out. The pair was back once the 1.9.5 called the relay itself | Nebula's own: [it does not call its relay](../bugs/host-does-not-call-its-relay.md) |

## Seed 757394

It broke B2, B4 and C7 at f301c3a, and again at 8b33c30. One report has this build at an end: UDP to a Nebula behind a NAT stalled for the 10 s that four paths were dead, which is [known](../bugs/nebula-in-a-nat-has-one-path.md).
The others are between a Nebula and a 0.1.0, and the judge puts each reordering down to Nebula's handshake queue.

Seed 37593, at 2c735f4, reported only reordering by a Nebula's handshake queue when it was run again.
