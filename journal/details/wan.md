# ECN, DSCP and rate caps: the exact rules of 0.2.0

These add to [the manual](../../docs/wan.md).

## ECN

Each path is validated for as long as it is used, as in QUIC (RFC 9000, 13.4.2). On one that mishandles ECN, Laneway stops using it, and traffic goes on as it would
to Nebula. `laneway status PEER` at the sender then has a line `ECN`, and `--json` an `ecn_fault` for the lane. A lane that has left the path tries again after a minute. If datagrams were dropped for their ECN, it waits for a move after that.

## DSCP

A router may let one class pass another. So with `inherit` each class has its own sequence and replay window on every lane, and a flow whose DSCP changes
stays in order and loses nothing. Probes take the class of their lane's transfers.

- A lane leaves a path that drops one of its classes. If every path does, it goes on trying another, slowing to twice a minute.
- A flow's new DSCP takes effect within 100 ms.
- An upgrade may cost a flow the packets that are in flight, on a lane that has carried several classes.
- A lane carries seven classes beside 0. Further ones go as 0.
- Nebula has one replay window, of 1,024 packets, and would drop a slow class's packets once a fast one had passed that many. Relayed traffic has no classes either.
  So both get one class, and only a fixed value marks them.

## Rate caps

- A flow that keeps over 5 ms of queue has packets marked, if it uses ECN, or else dropped and counted as `rate_cap`. That is how TCP finds its share, so the count rises in normal use.
- What a relay passes on counts as one flow for each lane of a pair, and its data is dropped after a wait of 0.4 s. The host's own handshakes, probes and reports are counted, but never wait. Packets keep an eighth of the rate whatever those take.
  If they overrun the cap, the host reports every 0.3 s until the rate is changed, and flows to it leave a dead path later. That takes about 8 kbit/s for each busy sender.
