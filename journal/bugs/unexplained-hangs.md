# Partly open: three hangs that were long unexplained

> **Open: flows take over 3 s to resume.** After heavy loss, BBR can crawl.

**Found by** earlier chaos runs ([K9](../checks/closing-check-3.md)), with no script. A model has since repeated the first two with no tunnel at all.

## iperf3 received nothing after its server's Nebula was killed: not Laneway's

Two clients, one on Laneway and one on Nebula 1.11.1, began together, and the server's Nebula was killed 10 to 140 ms later and started again after a second. The round trip was 10 ms.
The hang came only when the kill fell 90 to 140 ms in, while iperf3 was opening its streams: 4 of 14 on Laneway, and 3 of 14 on Nebula. Ten more tries of each near that moment gave one more, on Laneway.

With no tunnel, and the server's address removed for 3 s, 7 of 40 clients that started around that moment hung. A capture shows why. The stream's handshake is half done when the address goes, and the server's kernel forgets it.
The client's next retry is answered with a reset. iperf3 3.12 does not notice that: its server waits for the stream, and its client for the server.

It came once more between Laneway hosts, with `lanelab chaos --real-clients --seed 91001`, and could fail `TestPromisesHoldInChaos`. The recorder now ends a real client's run when the reset of a connection that has had no data is delivered
(`TestOnlyAResetOfAHalfOpenConnectionEndsARealClientsWait`). The run's error still counts, unless a daemon of the pair was killed before that.

## A BBR stream that crawls: Linux's, and open

Sixteen BBR transfers shared 10 Mbit/s with a 30 ms queue for 30 s, with no tunnel and no fault. In 2 runs of 5, one stream took 22 s longer than the rest to finish, on an idle network.
In one, `ss` showed an estimate of 14,496 bit/s for 51 s, with a pacing gain of 1. A third run had 31,760 bit/s for 20 s, which is the rate that was first seen.

That fits BBR's model of a policer (`bbr_lt_bw_max_rtts` in `tcp_bbr.c`). Two intervals in a row that lose 20%, and whose rates are within an eighth or 4 kbit/s, fix the rate for 48 rounds, and at such a rate a round takes about a second.
Dead paths crowd the transfers together, which brings that about. The state is in the sender's kernel, and a tunnel that delivers everything cannot clear it. CUBIC has no such state.

`TestTransfersOnFullPathsOutliveThreeDeadOnes` shows it about once in 76 runs. If one stream takes over 10 s to finish, the test reports an expected failure.
That stream must still end byte-exact within 90 s and never stall for 3 s, and a second such stream fails the test.

## Two chaos runs that never ended: not tried

They were lost with their machines, and left no seed or log. Runs of that kind have iperf3 among their clients, so the first hang may be the cause.
