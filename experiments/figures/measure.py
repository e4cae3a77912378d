#!/usr/bin/env python3
"""Usage: measure.py FOLDER SEED < plan.txt

Runs each line of a plan once with `lanelab bench`, and prints a line of figures for it.
FOLDER holds lanelab, and a binary named after each subject but bare and ideal. The subject nebula is also the peer where a case needs one.
Lines run side by side, in order, each on cores of its own.
"""
import json
import os
import subprocess
import sys
import threading

FIGURES = {
    "Gbit/s": "gbit", "% of capacity": "cap", "Gbit/CPU-s": "cpu", "% of ideal": "ideal", "% of one link": "link", "% of no NAT": "nonat",
    "others, % of equal": "others", "ours, % of equal": "ours", "p50 µs": "p50us", "p99 µs": "p99us", "p50 ms": "p50ms",
    "stall ms": "stall", "TCP stall ms": "stall", "UDP stall ms": "udpstall", "ms to 95%": "to95", "s under 95%": "under95", "Mpps": "mpps",
    "NAT sessions": "sessions", "most to one port": "port", "control datagrams a ping": "control",
    "TCP answered/s": "tcp", "UDP answered/s": "udp", "% of a core": "core", "% overdue": "overdue",
}


def describe(row):
    figures = {FIGURES[m["name"]]: m["median"] for m in row["metrics"] or [] if m["name"] in FIGURES}
    if figures.get("overdue", 0) < 2:
        figures.pop("overdue", None)
    cells = [f"{name}={value:.0f}" if value >= 1000 else f"{name}={value:.3g}" for name, value in figures.items()]
    return " ".join([row["subject"], *cells, *(f"FAILED {why[:160]!r}" for why in row.get("failures", []))])


def measure(folder, seed, cores, label, seconds, subjects):
    case, _, tcp = label.partition("+")
    command = ["taskset", "-c", ",".join(map(str, cores)), "timeout", "-k", "3", "120", f"{folder}/lanelab", "bench", case, "--json", "--seeds=1",
               f"--seed={seed}", f"--seconds={seconds}", f"--tcp={tcp}", f"--nebula={folder}/nebula"]
    first = seed % len(subjects)
    for name in subjects[first:] + subjects[:first]:
        command += ["-b", name if name in ("bare", "ideal") else f"{name}={folder}/{name}"]
    if "striped" in subjects:
        command += ["--set", "striped:lanes.stripe=true"]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    rows = [describe(row) for row in json.loads(done.stdout)["cases"][0]["rows"]] if done.stdout else []
    if done.returncode:
        rows.append(f"ERROR {done.stderr[-160:]!r}")
    return "|".join([f"{label} {seed}", *rows])


def main(folder, seed):
    free = sorted(os.sched_getaffinity(0))
    machine = len(free)
    freed = threading.Condition()

    def run(cores, *job):
        try:
            os.write(1, (measure(folder, int(seed), cores, *job) + "\n").encode())
        finally:
            with freed:
                free[:] = sorted(free + cores)
                freed.notify()

    for line in sys.stdin:
        if not line.strip() or line.startswith("#"):
            continue
        label, seconds, count, *subjects = line.split()
        count = machine if count == "all" else min(int(count), machine)
        with freed:
            freed.wait_for(lambda: len(free) >= count)
            cores, free[:] = free[:count], free[count:]
        threading.Thread(target=run, args=(cores, label, seconds, subjects)).start()


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
