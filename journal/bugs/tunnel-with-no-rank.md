# A tunnel that looked healthy delivered nothing, for good

**Found by** three testers, which are models, each on its own: `upgrade-then-peer-crash-wedges`, `lanes-restart-after-upgrade-blackhole` and
`lanes-restart-during-pause-blackhole`. A reviewing model added the Nebula case by reading.

**How it showed.** After a peer's restart, 0 of 80 pings in 40 s, every packet dropped as `no_epoch`, and "No problems" in `status`.

## Cause

The plane ranks a peer's runs by the serials of their tunnels, which is the order in which key exchanges finished here. A tunnel
below the serial that last raised the rank gets none. The mesh picks the primary by another rule, and nothing compared the two. Tests and
probes need no rank, so the tunnel never looked dead. There were two ways in:

1. An upgrade rebuilt the serial counter from the tunnels that survived. After crossed handshakes the rank had been raised by the spare,
   which had ended, so the next tunnel took the same serial again.
2. The answer of a dead run and the call of the live one were worked on side by side, and the call finished first. If the live run was Nebula, as
   after a rollback, the same held.

## Fix

`InheritOrder` raises the counter to the serial that it inherits, so this works with what older releases hand over.

For the kind: when data comes on a tunnel that is behind another run for good, the plane raises `EventOvertaken`. The mesh closes the tunnel if it is the
primary or has no rank, and calls the peer. The new tunnel has the highest serial. That also cures a tunnel that was inherited in that state.

A primary with an *old* rank is covered too, though no tester met it. It delivers only the flows that the other run never reached.

**Cost.** The packets of one and a half round trips are lost while the tunnel is replaced. The receive path makes one more atomic load for each run of packets.

## What was not done, and wrong guesses

- Ranking a tunnel when the mesh accepts it was proposed. Data reaches the plane before the mesh hears of the tunnel, and a dead run's answer can still be read last.
- A new handshake beside the tunnel, with no close, would keep the working direction up. But `outranks` can take it for a crossing and keep the old one.
- The first simulation of the pause passed without the fix: a paused simulated host reads both datagrams in one step, and gives both jobs one length. The test
  makes the first job slow instead.

## Tests

In `internal/sim/hosts_restart_test.go`: `TestPeerRestartsAfterCrossedHandshakesAndAnUpgrade`, `TestPeerRestartsWhileItsAnswerIsRead` and
`TestInheritedTunnelThatCannotDeliverIsReplaced`. `TestPairsMeetAgainAfterRestartsPausesAndUpgradesInAnyOrder` failed 28 of 600 runs without the fix, and none with it.
