# Open: a relayed Nebula is slow to resume after a long pause

**Found by** the `core3` tester, a model, as a lead: `core3-recovery 608`. Promise C7. It is in part a regression.

**How it showed.** A Nebula 1.11.1 streams to a Laneway through a Laneway relay. Both are behind NATs with random ports. The table has the seconds from the pause's end until a new stream arrived, from one run each, but four of the first case with this build.

| Paused | `send_recv_error` | Now | b7a7fb0 | Nebulas alone |
|---|---|---|---|---|
| Both, 45 s | `never` | 16.5 to 18.1 | 5.6 | 0.1 |
| Both, 45 s | `always` | 6.8 | 0.7 | |
| The Nebula, 45 s | `never` | 17.0 | 16.8 | |
| Both, 25 s | `never` | 0.2 | 0.7 | |

**Cause.** The relay calls a silent host, and after about 21 s [ends its tunnel with a close](relayed-nebula-is-stranded.md). The Nebula wakes to both. It makes a tunnel of a call that the relay has forgotten, and with no recv_error only its own timers end that.
Our host wakes to its close too, and takes a pair with no data for 5 s to be idle, though it was itself paused. So it does not call the Nebula, as b7a7fb0 did, which was sent no close.

**An attempt.** `lose` in `mesh/relay/recovery.go` left the host's own pause out of those 5 s, as the lateness of its periodic check shows it. With `never` the wait was still 17 to 18 s.
With `always` it fell to 0.3 s, but two packets came out of order, in both runs. That was not traced, and a stall is the lesser fault, so it was dropped.

**Test.** `TestBusyNebulaIsCalledAfterBothWerePaused`, in `internal/sim`, is the expected failure. It shows only the missing call, as its Nebula is our own code and does not stall. The stall has no test on a real Nebula.

**A related lead,** from `core3-recovery` 155, 578 and 602, is [a host that did not call its relay](host-does-not-call-its-relay.md).
