# A relayed Nebula was slow to resume after a long pause

**Found by** the `core3` tester, a model, as a lead: `core3-recovery 608`. Promise C7. It is in part a regression.

**How it showed.** A Nebula 1.11.1 streams to a Laneway through a Laneway relay. Both are behind NATs with random ports. The table has the seconds from the pause's end until a new stream arrived, from one run each, but four of the first case before the fix.

| Paused | `send_recv_error` | Before the fix | b7a7fb0 | Nebulas alone |
|---|---|---|---|---|
| Both, 45 s | `never` | 16.5 to 18.1 | 5.6 | 0.1 |
| Both, 45 s | `always` | 6.8 | 0.7 | |
| The Nebula, 45 s | `never` | 17.0 | 16.8 | |
| Both, 25 s | `never` | 0.2 | 0.7 | |

**Cause.** The relay calls a silent host, and after about 21 s [ends its tunnel with a close](relayed-nebula-is-stranded.md). The Nebula wakes to both. It makes a tunnel of a call that the relay has forgotten, and with no recv_error only its own timers end that.
Our host wakes to its close too, and takes a pair with no data for 5 s to be idle, though it was itself paused. So it does not call the Nebula, as b7a7fb0 did, which was sent no close.

**An attempt.** `lose` in `mesh/relay/recovery.go` left the host's own pause out of those 5 s, as the lateness of its periodic check shows it. With `never` the wait was still 17 to 18 s.
With `always` it fell to 0.3 s, but two packets came out of order, in both runs. That was not traced, and a stall is the lesser fault, so it was dropped.

**That reordering, traced.** Nebula had been told that its tunnel was lost, and was calling, slowly, as its tunnels to the relay and the lighthouse were lost too. It took up our call and sent on it.
When its own call was answered, it sent the packets that it had queued for that.

| Tried, with a real 1.11.1, no NATs, `always`, and both paused for 45 s | Resumed after | Runs with packets out of order |
|---|---|---|
| Our call waits 1.5 s, for Nebula's to come first | 1.6 s | 4 of 4, with 67 each |
| Also a recv_error for each late answer to a forgotten call, so that Nebula's call is quicker. Not kept | 1.6 s | 2 of 4 |
| The wait, and Nebula's own call is refused once ours has passed it | 1.6 s | 0 of 10 |

**Fix.** `lose` leaves our own pause out of the 5 s, and the tunnel's close then has its peer called. Both of Nebula's handshake messages have its clock, so `nebula.Overtaken` knows a call that began before it answered ours.
With `never` the pair also resumes after 1.6 s.

**Cost.** What Nebula had queued is lost, and our log has a refused handshake. If the two calls cross within a round trip, its queue can still come out of order, as at any first contact.

**Left.** If only the Nebula is paused, it resumes after 3 s. With `never` it [still waits for its own timers](relayed-nebula-is-stranded.md#what-is-left).

**Tests.** `TestBusyNebulaIsCalledAfterBothWerePaused` and `TestCallToAStrandedNebulaTakesThePlaceOfItsOwn`, in `internal/sim`.

**A related lead,** from `core3-recovery` 155, 578 and 602, is [a host that did not call its relay](host-does-not-call-its-relay.md).
