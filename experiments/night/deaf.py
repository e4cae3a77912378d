#!/usr/bin/env python3
"""Runs a night, finds the render daemons that read nothing from their devices early in a phase, and says what their threads are doing.

    deaf.py PHASE ./lanelab night ..."""
import collections, glob, os, re, subprocess, sys, time

phase, command = sys.argv[1], sys.argv[2:]


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def descendants(pid):
    for children in glob.glob(f"/proc/{pid}/task/*/children"):
        for child in read(children).split():
            yield child
            yield from descendants(child)


def device_reads(pid):
    return [line.split()[10] for line in read(f"/proc/{pid}/net/dev").splitlines()[2:] if re.match(r"\s*(lane|neb|tun)", line)]


def threads(pid):
    return {t: int((read(t + "/schedstat") or "0").split()[0]) for t in glob.glob(f"/proc/{pid}/task/*")}


def doing(thread, ran):
    state = read(thread + "/stat").rpartition(") ")[2][:1]
    stack = [line.split()[1].split("+")[0] for line in read(thread + "/stack").splitlines()]
    where = "<".join(stack[:4]) if state == "D" else (read(thread + "/syscall") or "?").split()[0][:3]
    return f"{state}{'+' * (ran > 0)}:{where}"


def examine(daemons):
    time.sleep(1.8)
    before = {pid: device_reads(pid) for pid in daemons}
    time.sleep(1.2)
    deaf = [pid for pid in daemons if device_reads(pid) == before[pid]]
    ran = {pid: threads(pid) for pid in deaf[:: 1 + len(deaf) // 40]}
    time.sleep(0.5)
    found = collections.Counter()
    for pid, then in ran.items():
        if device_reads(pid) == before[pid]:
            found[" ".join(sorted({doing(t, n - then.get(t, 0)) for t, n in threads(pid).items()} - {"S:202"}))] += 1
    print("Deaf", len(deaf), "of", len(daemons), *(f"\nDeaf {n}x {what}" for what, n in found.most_common(5)))


lab = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
os.nice(-19)
for line in lab.stdout:
    words = line.split()
    if len(words) != 2 or not words[0][0].isdigit():
        print(line, end="")
    elif words[1] == "start":
        time.sleep(float(os.environ.get("WAIT", 7)))
        daemons = [pid for pid in descendants(lab.pid) if "render-" in read(f"/proc/{pid}/cmdline")]
    elif words[1] == phase:
        examine(daemons)
