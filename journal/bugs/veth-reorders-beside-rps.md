# Three scripts lost a few datagrams, only when many ran at once

**Found by** a developer, a model, who ran 22 scripts at a time. `packets-fragments-of-two-flows` once lost 1 datagram and `packets-paused-relay-too-old` 27. `packets-relay-to-nebulas-late` once counted 1 as `late`.

**Cause.** Their network reordered. Those runs' counters were not kept, so this rests on a reproduction, with captures at the hosts' cards. All runs were on three cores.

| Beside the script | Fragments: runs that lost | Paused relay | Relay to Nebulas |
|---|---|---|---|
| Three busy loops, and two or four other such scripts | 0 of 23 | 0 of 34 | 0 of 8 |
| Two other such scripts, and plain TCP in other namespaces, whose veths use RPS | 6 of 7, up to 56 datagrams | 6 of 6, up to 509 | 8 of 8, up to 232 |
| The same, with RPS on the script's own veths too | 0 of 6 | 0 of 6 | 0 of 8 |

In the second row every capture of the first sender had its data in order, and the receivers' had not. In the runs that were added up, the loss was exactly the receiving daemon's count of `late`. No socket or device dropped anything.

A veth puts a packet in the sending CPU's backlog, which all namespaces share. That is usually emptied before the send returns. The likely mechanism is that it is not while others' RPS fills it, so the next send, from another CPU, overtakes.
RPS keeps each flow in one backlog. These three scripts set none, and those with rates or delays do. 27 datagrams are about one batch at that script's rate.

**Not changed.** A receiver [waits at gaps](../../docs/protocol.md#cases) only once it has had to drop a late packet, so the first reordering costs a batch. To wait from the start would hold up every flow of a lane at each plain loss.

**Wrong guesses.** Starved threads, a full queue of the device, and a race as the relay wakes.

**Test.** `TestOrderOnPathsThatSwapAndDouble` covers a path that reorders. `TestAPathsFirstReorderingLosesNothing` expects the loss of the first batch, and requires that the second is kept.
