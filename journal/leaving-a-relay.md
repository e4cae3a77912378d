# When a Laneway pair leaves its relay

## The problem

A chaos run stalled TCP for 4.4 s, both ways, between a host that had lost a link and one behind a NAT. The logs showed three new tunnels through the relay in 2.3 s. Each went direct after 100 ms, at one end only, and fell silent.

We did as Nebula does, and followed any authentic packet that came directly. But a relayed peer's test shows only that *its* direction works. With ours dead, the tunnel went silent, a new one came through the relay, and that one's first test drew us back.
In the simulation, with one direction blocked for good, 1,252 datagrams of 1,501 were lost in 30 s, with 58 handshakes.

## Options

| Option | Result |
|---|---|
| Stay on the relay for 2 s after a tunnel that silence caused | Not built. It would still lose a second in every three |
| Hold down the address that failed | Not built. The peer had two, and a NAT gives more |
| Answer the test directly, and do not move for it. The asker moves on the reply, which proves both directions, and its next packet moves us | **Kept.** It needs no timer and no new message |

`TestPairStaysOnTheRelayWhenOnlyOneDirectionIsDirect` has the case, and allows 50 lost. Release 0.1.0 moves on our test and replies directly, so a pair with it goes direct as before.

## What is left

A tunnel to Nebula still follows its test, since Nebula will follow ours. The same loop was not looked for there.
