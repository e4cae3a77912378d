# Tunnels of hosts that vanish

**Problem.** A tunnel was tested only when something that we sent drew nothing. A server only answers, so it kept the tunnel of every host that had ever called.

**Decision** (`mesh/absence.go`). The lighthouse's polls now serve every host. A peer is polled 3 minutes after its last data, and then after each `tunnels.inactivity_timeout` and a minute.
Its tunnel ends after 5 minutes of silence, with polls for the last 2.

| Not chosen | Why |
|---|---|
| A poll every few minutes | A test is activity, so it would defeat the peer's `tunnels.drop_inactive`. The price is that a host which vanishes after long idleness stays for up to 13 minutes |
| A probe that draws a recv_error | It is no activity, but any new host at that underlay address would answer it |
| `drop_inactive` by default | It ends the tunnels of live hosts too |

**A wrong first version** polled static hosts in rounds without end, which sent a dead one 807 tests an hour. They and our relays cannot pile up, so their tunnels stay, with a poll every 3 minutes.

**Costs.** An idle Nebula behind a NAT, with no `punchy.punch`, hears no poll and sends none. It loses its tunnel, and its next packet draws a recv_error and a handshake.
A peer whose `inactivity_timeout` is more than a minute above ours never finds the tunnel inactive.

**Churn.** `lanelab crowd --peers 1000 --events churn --churn-for 45m`, once, on busy cores. Of 4,500 that vanished, 416 still had tunnels at the end, which is the last few minutes' worth.
Resident memory, every 5 minutes, was 86, 89, 90, 92, 93, 94, 94, 95 and 96 MB. So it is **not quite level**, and the last 0.15 MB a minute was not traced.
Newcomers were answered within 0.09 s. The slowest of 900 that took a vanished host's address with a new key took **1.02 s**, as if its first ping was lost. That was not traced either: in the simulation such a host loses nothing.

A [later run of an hour](light-peer-profiles.md#profiles), with 500 peers, grew 0.02 MB a minute in its second half.
