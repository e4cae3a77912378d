# Three hangs that were never explained

**Found by** earlier chaos runs ([K9](../closing-check-3.md)), with no script. A model made one attempt to repeat each of the first two.

## iperf3 received nothing after its server's Nebula was killed: not Laneway's

Two clients, one on Laneway and one on Nebula 1.11.1, began together, and the server's Nebula was killed 10 to 140 ms later and started again after a second. The round trip was 10 ms.
The hang came only when the kill fell 90 to 140 ms in, while iperf3 was opening its streams: 4 of 14 on Laneway, and 3 of 14 on Nebula. Ten more tries of each near that moment gave one more, on Laneway.

In that one, the control connection and the first stream were open at both ends with nothing queued. The second stream existed at neither. That fits a connection that was half open when the server lost its
address, and was then reset. iperf3's server waits for that stream, and its client for the server, with no time limit. No packet was captured to confirm it.

It came once more, between Laneway hosts, with `lanelab chaos --real-clients --seed 91001` on starved cores. The server's daemon was killed 1.5 s after iperf3 began, before any data had flowed.
The server then spun at 100% of a core, and the pair's other flows resumed. `TestPromisesHoldInChaos` can fail this way, rarely.

## A BBR stream that crawled after three dead paths: not repeated

`TestTransfersOnFullPathsOutliveThreeDeadOnes` passed 30 runs of 30 on four busy cores. At 1 in 76 that proves little, and the bug stays open. If one stream takes over 10 s to finish, the test reports an expected failure.
That stream must still end byte-exact within 90 s and never stall for 3 s, and a second such stream fails the test.

## Two chaos runs that never ended: not tried

They were lost with their machines, and left no seed or log. Runs of that kind have iperf3 among their clients, so the first hang may be the cause.
