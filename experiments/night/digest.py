#!/usr/bin/env python3
"""Boils down what `lanelab night --keep-logs DIR` has saved of one phase: digest.py DIR/NAME-SEED PHASE PART...

The parts are load, calls, stalls, last, lanes, drops and stalled."""
import collections, glob, json, re, sys

folder, phase, parts = sys.argv[1], sys.argv[2], sys.argv[3:]
lines = open(f"{folder}/{phase}-trace.txt").read().splitlines()


def numbers(line):
    return [float(x) for x in re.findall(r"-?[\d.]+", line.split(":")[1].replace(", ", " "))]


def short(name):
    return re.sub(r"(\w)[a-z]+-", r"\1", name)


def of(kind):
    return [(short(" ".join(l.split(":")[0].split()[1:])), numbers(l)) for l in lines if l.startswith(kind + " ")]


def coarse(row, step):
    return " ".join(f"{sum(row[i:i + step]) / len(row[i:i + step]):.0f}" for i in range(0, len(row), step))


def load():
    rows = {l.split(":")[0]: numbers(l) for l in lines}
    for name in "carried 0→1", "dropped 0→1", "carried 0→2", "dropped 0→2", "carried 2→0", "dropped 2→0", "cores filer", "cores others", "cores render":
        if name in rows and (max(rows[name.replace("dropped", "carried")]) > 25):
            print(name[:3] + name[name.index(" "):][:4], coarse(rows[name][:15], 3), "|", coarse(rows[name][15:], 10))


def calls():
    groups = collections.defaultdict(list)
    for name, (at, late, asked, answered) in of("call"):
        if not name.endswith(name.split()[0]):
            groups[(min(int(at + 0.5), 3), name.split()[1][:2], asked + answered > 0)].append(late)
    print("calls", "; ".join(f"{at}s {filer}{' rto' * resent} n{len(l)} ~{sorted(l)[len(l) // 2]:.0f} <{max(l):.0f}" for (at, filer, resent), l in sorted(groups.items())))


def jobs(kind, most):
    print(kind, "; ".join(f"{name} {mb}MB {done:.1f}s w{wait:.1f}@{began:.1f} b{byte:.0f} r{resent:.0f}" for name, (mb, done, wait, began, byte, resent) in of(kind)[:most]))


def stalls():
    jobs("stall", 8)
    print("stalls", dict(collections.Counter((name.split()[1][:2], "first" if byte == 0 and began < 0.5 else "file" if byte == 0 else "mid") for name, (_, _, wait, began, byte, _) in of("stall") if wait > 2.5)))


def last():
    jobs("last", 6)


def lanes():
    pairs = collections.defaultdict(list)
    for note in map(json.loads, open(f"{folder}/{phase}-lanes.jsonl")):
        pairs[short(note["filer"])[:2] + short(note["peer"]["name"])[:2]].append(note["peer"])
    for name, peers in pairs.items():
        if name.startswith("f0"):
            print(name, " ".join(f"{sum(l['flows'] > 0 for l in p['lanes'])}/{len(p['lanes'])}:{p['tx_bits_per_second'] / 1e7:.0f}" for p in peers[1::2]))
            print(" ", dict(collections.Counter(reason for _, _, reason in {(m["time"], m["lane"], m["reason"]) for p in peers for m in p["moves"] or []})))


def drops():
    for path in sorted(glob.glob(f"{folder}/{phase}-filer-*.json")):
        s = json.load(open(path))
        print(short(s["host"]["name"])[:2], *(f"{k}={v}" for k, v in s["drops"].items() if v), *(f"{k[:9]}={s['counters'][k]}" for k in ("failovers", "path_searches", "lane_handshakes", "repaired_datagrams")))


def stalled():
    total = collections.Counter()
    for path in glob.glob(f"{folder}/{phase}-render-*.json"):
        total.update(json.load(open(path))["drops"])
    print("stalled hosts", *(f"{k}={v}" for k, v in total.items() if v))


for part in parts:
    globals()[part]()
