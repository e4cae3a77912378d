# A pair leaves a killed relay with the tunnel that it has

**Problem.** Eight clients each had four transfers and four series of calls to one server, by two relays, on eight paths of 12 Mbit/s and 20 ms. When the busier relay was killed, the longest silence was 2 to 3.9 s. The target is 1.5 s.

**Cause.** The logs showed a new tunnel by the other relay 0.8 s after the kill: four rounds of probes, a pause for tests, and a handshake.
The new tunnel knew nothing of the old one's streams. So all that those had in flight or in their queues was lost, and TCP, which had timed out once or twice by then, waited for its next retry.

## Options

| Option | For | Against |
|---|---|---|
| Dial sooner | One line | TCP still repairs the loss, at its own times. A dead path on a hop would start handshakes |
| Hand the streams to the new tunnel | Serves a direct pair that falls back to a relay too | Two tunnels would share sequence numbers and keys' lifetimes. Not built |
| **Move the tunnel to the other relay** | Its streams repair the loss. A dial goes by all relays, so the other entry is mostly open already | Both hosts need this version |

Each end chooses its own way, and a reply takes the replier's. So the test that tries a spare says, by its label, that its sender hears nothing. The peer moves first, and then answers.
An older peer answers by the dead relay, and the dial follows as before.

The tests leave with the second round of probes. The first is left to the hops, which leave a dead path in about that time.

## Figures

Real daemons on four cores of a busy VM, in turn, five times. The other relay then carries both halves of the load on paths that are full.

| Longest silence, s | e3a2b90a | 534d8a29 | Now |
|---|---|---|---|
| Of any connection | 2.7, 2.1, 2.2, 2.0, 2.3 | 3.9, 2.3, 2.1, 3.0, 2.4 | **1.6**, 0.9, 1.5, 1.0, 1.3 |
| Of the median series of calls | 1.0 to 1.1 | 1.0 to 1.2 | 0.5 to 0.6 |

The run of 1.6 s had a load average of 80 on the VM's 32 vCPUs. Two runs before that load came gave 0.8 and 1.1 s.
In simulation a UDP flow resumes in 0.24 to 0.39 s, and transfers in 0.46 to 0.88 s, whether the spare is open, has yet to be asked, or is a Nebula.

## Cost

A relay that stops for two timeouts, or a hop that needs that long, loses its pairs to their spares. If a spare is further away, or a Nebula, the pair returns at its next comparison, within 30 s.

**Test.** `TestTransfersOutliveAKilledRelayOnTheirOwnTunnel`.
