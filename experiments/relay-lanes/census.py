#!/usr/bin/env python3
"""Sorts what a relay sends by kind, in bytes on the wire. Run it in the relay's namespace: census.py DEVICE SECONDS.

A frame's header, and that of the datagram in it, are not encrypted. The kernel passes on a random eighth of the sends.
"""
import collections, ctypes, socket, struct, sys, time

FRAME, FRAME_HEADERS, OUTER, SAMPLE = 9, 24, 42, 8
KINDS = {0: "packet", 1: "bare packet", 2: "marker", 4: "head", 5: "slice", 7: "chunk", 8: "stream ack"}


def kind(d):
    if d[0] & 15 != 7:
        return f"type {d[0] & 15}"
    if d[1] & 15 != FRAME:
        return KINDS.get(d[1] & 15, "other")
    return "piece of a frame" if d[22] else "framed " + kind(d[FRAME_HEADERS:])


tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
one_in_eight = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in [
    (0x20, 0, 0, 0xFFFFF004), (0x15, 0, 3, socket.PACKET_OUTGOING), (0x20, 0, 0, 0xFFFFF038), (0x45, 1, 0, SAMPLE - 1), (6, 0, 0, 1 << 17), (6, 0, 0, 0)]))
tap.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 6, ctypes.addressof(one_in_eight)))  # SO_ATTACH_FILTER
tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 28)  # SO_RCVBUFFORCE
tap.setsockopt(263, 15, 1)  # PACKET_VNET_HDR, which gives a batch's segment size
tap.bind((sys.argv[1], 3))
count, size, lengths = collections.Counter(), collections.Counter(), collections.defaultdict(collections.Counter)
seconds = float(sys.argv[2])
end = time.time() + seconds
while time.time() < end:
    b = tap.recv(1 << 17)
    to, body = socket.inet_ntoa(b[40:44]), b[10 + OUTER:]
    if b[22:24] != b"\x08\x00" or b[33] != 17:
        continue
    segment = struct.unpack_from("H", b, 4)[0] or len(body)
    for at in range(0, len(body), segment):
        d = body[at:at + segment]
        key = to, kind(d)
        count[key] += 1
        size[key] += len(d) + OUTER
        lengths[key][len(d) + OUTER] += 1
for key in sorted(size):
    total = sum(n for (to, _), n in size.items() if to == key[0])
    common = ", ".join(f"{100 * n // count[key]}% of {length}" for length, n in lengths[key].most_common(3))
    print(f"to {key[0]} {key[1]:20} {size[key] * SAMPLE * 8e-6 / seconds:7.1f} Mbit/s {100 * size[key] / total:6.2f}% {count[key]:6} of mean {size[key] // count[key]:4} B: {common}")
