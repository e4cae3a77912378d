#!/usr/bin/env python3
"""A fluid model of `lanelab bench files80`, with a perfect tunnel. See journal/many-files.md.

Nothing is lost or queued on a path, slow start never ends early, and a flow changes path at no cost.
"""
from collections import Counter

RATE = 93.4e6 / 8 / 1000  # a full path's payload, in bytes a millisecond
CAPACITY = 8 * RATE / 1.019  # as the lab counts it, with Nebula's framing
RTT, MSS, SIZE, FILES, PATHS = 40, 1388, 8e6, 80, 8


class Flow:
    def __init__(self, begins, window):
        self.begins, self.allowed, self.sent, self.acks = begins, window * MSS, 0, Counter()


def percent(window=10, at_once=10, striped=False, oldest_first=False):
    flows, left, now = [], FILES, 0
    while left or flows:
        while left and len(flows) < at_once:
            # The handshake and the request take 1.5 round trips, after the last file's end has arrived.
            flows.append(Flow(now + RTT * (2 if now else 1.5), window))
            left -= 1
        room = PATHS * RATE
        for f in sorted(flows, key=lambda f: f.sent, reverse=oldest_first):
            f.allowed += f.acks.pop(now, 0)
            n = min(room, room if striped else RATE, f.allowed, SIZE - f.sent) if now >= f.begins else 0
            room, f.sent, f.allowed, f.acks[now + RTT] = room - n, f.sent + n, f.allowed - n, 2 * n
        flows, now = [f for f in flows if f.sent < SIZE - 1], now + 1
    return 100 * FILES * SIZE / CAPACITY / (now + RTT / 2)


for terms in [{}, {"striped": True}, {"oldest_first": True}, {"window": 32}, {"window": 64}, {"at_once": 12}, {"at_once": 16}]:
    print(f"{percent(**terms):.1f}", terms or "")
