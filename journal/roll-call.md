# Idle tunnels to stock peers

This design has been replaced: see [one path model for Nebula peers](stock-watch.md).

## The problem

A stock peer knows one address for us, and cannot leave a dead path. If it speaks first on an idle tunnel, we hear nothing. In the 900-host drill about 150
connections a run waited 3 to 12 s that way, one in nine of those that stock opened during a blackhole.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Test every idle tunnel each second | 900 packets a second for 450 stock peers, for ever | Not built: an idle host is to send no more than Nebula |
| Go on testing for a minute after the last data | The same, for a minute | Not built: it misses a peer that returns after longer |
| Test them when some path is known to have died | One test each, for each death | Built (`mesh/rollcall.go`) |

A host with enough traffic to matter usually has some lane or watched tunnel on the dead path, and knows within half a second. It cannot tell which
other tunnels hash there, so it asks them all: 500 a second, with 2 s between calls.

With 50 idle stock peers and one busy peer, `TestIdleNebulaPeersAreLedOffADeadPath` failed 200 of 200 seeds without the call, and none with it.
`TestIdleNebulaPeerIsLedOffAPathThatIsKnownToBeDead` shows the same against Nebula 1.11.1. The drill has not been run again.

## What went wrong

A model that had not written it found these in simulation.

| First version | Harm | Now |
|---|---|---|
| Gave up when many peers were silent | One peer paused for 500 ms left 16 to 24 of 300 on the dead path | It rests for 2 s and goes on |
| Called any tunnel used in the last 10 minutes | Its tests count as activity, so `inactivity_timeout: 1m` took 11 minutes | With `drop_inactive`, only those used within that timeout |

## What it costs

Peers that have gone without a close get a full search and a handshake, once, and then lose their tunnel. With 20 of them a host sent 6,700 datagrams where
it had sent 1,340, and its next failover took 0.85 s where it had taken 0.25 s. A host with no other traffic on the dead path still learns nothing.
