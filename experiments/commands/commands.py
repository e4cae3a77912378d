#!/usr/bin/env python3
"""Times the commands on inputs of one size. Run it as root: unshare -nm commands.py BINARY SIZE."""
import hashlib, os, shutil, subprocess as sp, sys, tempfile, time

binary, n = os.path.abspath(sys.argv[1]), int(sys.argv[2])
if len(sp.check_output("ip -o link show up", shell=True)):
    sys.exit("this needs namespaces of its own")
sp.run("mount -t tmpfs none /run; mount -t tmpfs none /var/lib; ip link set lo up; ip addr add 192.0.2.1/32 dev lo", shell=True, check=True)
home = tempfile.mkdtemp()
os.chdir(home)
running = []


def report(name, start, note=""):
    print(f"{name:44}{time.time() - start:8.3f} {note}", flush=True)


def run(line, name=None):
    start = time.time()
    r = sp.run(["timeout", "60", binary, *line.split()], capture_output=True, text=True)
    if name != "":
        report(name or line[:40], start, f"exit {r.returncode}: {r.stderr.strip()[:150]}" if r.returncode else "")
    return r


def spawn(line):
    running.append(sp.Popen([binary, *line.split()], stdout=sp.DEVNULL, stderr=sp.DEVNULL))
    return running[-1]


def start(line, probe, name):
    began, p = time.time(), spawn(line)
    while run(probe, "").returncode and p.poll() is None and time.time() < began + 30:
        time.sleep(0.005)
    report(name, began, "" if p.poll() is None else "exited")
    return p


def ip(i):
    return f"{i >> 8 & 255}.{i & 255}"


def configs(m):
    each = lambda line: "".join(line(i) + "\n" for i in range(2, m + 2))
    yield "plain", ""
    yield "rules", "firewall:\n  inbound:\n" + each(lambda i: f"  - {{proto: tcp, port: {1 + i % 60000}, cidr: 10.42.{ip(i)}/32}}")
    yield "ranges", "firewall:\n  inbound:\n" + each(lambda i: f"  - {{proto: any, port: {1 + i % 30000}-{30001 + i * 7 % 30000}, groups: [a, g{i}]}}")
    yield "blocklist", "pki:\n  blocklist:\n" + each(lambda i: f"  - '{hashlib.sha256(str(i).encode()).hexdigest()}'")
    yield "routes", "tun:\n  unsafe_routes:\n" + each(lambda i: f"  - {{route: 11.{ip(i)}.0/24, via: 10.42.{ip(2 + i % 500)}}}")
    yield "MTU routes", "tun:\n  routes:\n" + each(lambda i: f"  - {{route: 10.42.{ip(i)}/32, mtu: 1280}}")
    yield "static hosts", "static_host_map:\n" + each(lambda i: f"  10.42.{ip(i)}: ['127.1.{ip(i)}:9']")
    yield "allow list", "lighthouse:\n  remote_allow_list:\n" + each(lambda i: f"    12.{ip(i)}.0/24: false")


try:
    init = "init --dir net --lighthouse 192.0.2.1 "
    run(init + "north " + " ".join(f"h{i}" for i in range(n)), "init")
    run(init + "extra", "init, one more")
    os.mkdir("c")
    shutil.copy("net/north.yml", "c/config.yml")
    for kind, text in configs(min(10 * n, 60000)):
        open("c/more.yml", "w").write(text)
        run("-config c -test", f"{kind}: -test")
        daemon = start("-config c", "status", f"{kind}: start")
        for line in "status", "doctor", "reload":
            run(line, f"{kind}: {line}")
        open("c/more.yml", "w").write("".join(text.splitlines(True)[:-1]))
        run("reload", f"{kind}: reload, one fewer")
        began = time.time()
        daemon.terminate()
        daemon.wait()
        report(f"{kind}: stop", began)
    os.remove("c/more.yml")
    shutil.copytree("net", "copy")
    os.chdir("copy")
    run("cert sign --name signed --networks 10.42.250.1/16")
    run("cert renew h1.crt")
    run("cert renew " + " ".join(f"h{i}.crt" for i in range(n)), "cert renew, all")
    os.chdir(home)
    start("fleet --dir net serve --listen 192.0.2.1:4280 --trust-database", "fleet --dir net token", "fleet serve, first start")
    token = lambda: run("fleet --dir net token").stdout.split()[0]
    run(f"join {token()} --dir c", "join, a known host")
    start("-config c", "status", "start in a fleet")
    run(f"join {token()} --dir d --name new", "join, a new host")
    policy = run("fleet --dir net policy").stdout
    open("rules.yml", "w").write(policy)
    for line in "policy rules.yml", "status", "status --json", "groups new b", "export h1", "backup saved", "revoke h0":
        run("fleet --dir net " + line)
    run("fleet --dir net revoke " + " ".join(f"h{i}" for i in range(1, n // 2)), "fleet revoke, half")
finally:
    for p in running:
        p.terminate()
        p.wait()
    shutil.rmtree(home)
