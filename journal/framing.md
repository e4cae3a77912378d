# Framing on a lane

## The problem

Nebula's datagram is one whole IP packet. For a TCP super-packet that means building 44 sets of headers and checksums, which the receiver verifies
and takes apart again. The AEAD tag already covers every byte.

## Options

All three are in the code, since a stock peer needs the first and small packets the second. They were compared by switching `plan` in
`internal/plane/framing.go`, at commit 302f1b0: medians of 3 seeds, in Gbit for each CPU-second, with Gbit/s in brackets.

| Framing | Main job | 8 unshaped | 1 unshaped | Main, 0.1% loss |
|---|---|---|---|---|
| Whole packets with checksums | 1.90 | 2.80 (42.4) | 2.46 (10.5) | 0.77 (2.5) |
| Whole packets, no checksums | 2.03 | 2.90 (44.7) | 2.58 (11.2) | 0.79 (2.7) |
| Slices: headers once, cut anywhere | 2.29 | 3.05 (45.3) | 2.40 (10.4) | 0.84 (3.1) |

Slices also carry 52 more bytes of payload in each datagram, which is why the main job settles at 19.0 Gbit/s, 104% of a capacity that is reckoned with full headers.
With one transfer the three are within each other's range.

Sealing a whole super-packet once would save about a quarter of the cipher's time, and was not built: one lost datagram would lose 64 kB. [Smaller groups](cipher.md#sealing-several-datagrams-as-one) were weighed later.

## Under loss

Any slice but the first can be delivered alone, since its offset follows from its sequence number. Losing the first loses the rest, so the bytes lost
double, but TCP sees about as many loss events. At 0.1% loss slices retransmitted three times as much, and goodput was no lower. The ranges there are wide (2.2 to 3.2, against
2.3 to 3.1). A queue that overflows drops the end of a train, not its head.

## What went wrong

Slicing every super-packet hurt with 1,000 transfers. Those are two or three segments long, and each ended in a short slice, which ends a segmented send.
Sending took 20% of the time, and 10% once only super-packets of 24 KiB or more were sliced. Whole segments also let the receiver
[join a flow's short super-packets](threading.md#bottleneck-3-a-thousand-flows) into one write.

The same mechanism serves a path narrower than the TUN's MTU: the slices are just shorter, and a packet that is not TCP is put together again.
