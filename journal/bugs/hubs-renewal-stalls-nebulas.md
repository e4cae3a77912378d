# A slow hub's renewal stalled its Nebulas for seconds

**Found by** the `ops3` tester, a model: `ops3-hubs-renewal-loses-nebulas-data`. Promises O13 and C4. b7a7fb0 has it too.

**How it showed.** A hub that shared its cores with 160 or 240 real peers renewed. What its Nebulas sent [was dropped](early-data-is-swept.md) or waited for seconds, and as much of its data to a 1.6.1 was lost.

**Cause.** A Nebula changes tunnel as it replies. Writing a message 1 and reading a reply shared one queue, so each reply waited until every other renewal had begun.

**Fix.** Replies are read first. That paces the renewals by what the hub can do, and leaves no worker idle, so they take no longer in all.

With 160 peers on two cores, in three renewals each:

| | Before | After |
|---|---|---|
| A handshake, on average | 4.0 to 7.2 s | 0.6 to 0.7 s |
| Copies of message 1 | 2,629 to 3,415 | 381 to 398 |
| Lost toward each 1.6.1 | 1.6 to 6.8 s | Up to 0.3 s |
| Lost with other peers | In two renewals, up to 6.8 s | Nothing |

The script itself has 240 peers on three cores. It was run only on two, which they overload, and **failed both runs.** Handshakes took 2.2 to 6.6 s on average, and a 1.6.1 lost up to 2.7 s.
Of the six renewals, three lost nothing with other peers. Two dropped one datagram to a Nebula as `late`, and one of those also lost single ones of many pairs. In the last, one Nebula's final 1.7 s had not come when the count ended. None of that is traced.

**Rejected, by reading.** A limit of 16 renewals in flight. Peers that have gone would each hold a place for a whole handshake's time, and the others would miss their 10 s.

**A wrong start.** A simulation that looked for a stall found none. The test times each reply's wait instead.

**A second cause.** 1.6.1 ends the old tunnel as it replies, so what we sent until that reply was read was lost, with one peer too. A hold had been rejected, as we cannot tell 1.6.1 from 1.9, and each attempt would stall those too.
Data now waits at [the gate](../gate.md) from message 1 until the reply is read, or a test behind message 1 is answered. At 500 datagrams a second and a round trip of 20 ms, four renewals lost nothing, with gaps of 22 to 23 ms.
The overloaded hub was not run again.

**Tests.** `TestSlowHubThatRenewsReadsEachReplyAtOnce`, in `internal/sim`, saw a wait of 2 s before, and also requires every tunnel to be replaced in 10 s.
`TestRenewalLosesNothingToTheOldestNebula`, in `e2e`, has a real 1.6.1.
