#!/usr/bin/env python3
"""Runs a night, captures one filer's TCP, and prints the segments around its longest stalls.

    stalls.py filer-1-0 COUNT ./lanelab night --phases scenes ...

`>` is a segment from the filer, and `<` an acknowledgement with its first SACK block."""
import collections, glob, re, subprocess, sys, tempfile

filer, count, command = sys.argv[1], int(sys.argv[2]), sys.argv[3:]


def descendants(pid):
    for children in glob.glob(f"/proc/{pid}/task/*/children"):
        for child in open(children).read().split():
            yield child
            yield from descendants(child)


def capture(path):
    lab = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for line in lab.stdout:
        if line.endswith(" start\n"):
            break
    daemon = next(pid for pid in descendants(lab.pid) if filer in open(f"/proc/{pid}/cmdline").read())
    dump = subprocess.Popen(f"nsenter -t {daemon} -n tcpdump -Z root -i any -s 128 -B 262144 -w {path} tcp port 2049".split(), stderr=subprocess.DEVNULL)
    print(*(" ".join(line.split()) for line in lab.stdout if line.startswith(("Times", "Calls", "Stalled"))), sep="\n")
    dump.terminate()
    dump.wait()


def connections(path):
    found = collections.defaultdict(list)
    segment = re.compile(r"([\d.]+) .*?IP (\S+) > (\S+): Flags \[(\S+)\],(?: seq ([\d:]+),)?(?: ack (\d+),)?(?:.*?sack \d {(.*?)})?")
    for line in subprocess.Popen(["tcpdump", "-tt", "-nr", path], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout:
        at, source, target, flags, seq, ack, sack = segment.match(line).groups()
        if source.endswith(".2049"):
            found[target].append((float(at), 0, ">" + (flags[0] if flags[0] in "SF" else seq or "")))
        else:
            found[source].append((float(at), int(ack or 0), "<" + (flags[0] if flags[0] in "SF" else f"{ack}{'/' + sack if sack else ''}")))
    return found.values()


def stalls(segments):
    last, highest = 0, 1
    for i, (at, ack, text) in enumerate(segments):
        if ack > highest and "F" not in text + segments[i - 1][2]:
            yield at - segments[last][0], last, i
            last, highest = i, ack


with tempfile.NamedTemporaryFile() as pcap:
    capture(pcap.name)
    longest = sorted(((max(stalls(c), default=(0, 0, 0)), c) for c in connections(pcap.name)), reverse=True)
for (length, first, last), segments in longest[:count]:
    shown = segments[max(first - 4, 0) : last + 1]
    print(f"{length:.1f} s:", *(f"{at - segments[0][0]:.1f}{text}" for at, _, text in shown[:22] + shown[22:][-6:]))
