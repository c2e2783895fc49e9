#!/usr/bin/env python3
"""Times the searches that settle a doubt about an id's other feeders, or about a register's faults.

usage: measure.py FOLDER FIRST_PORT PROGRAM...

It loads five nodes in FOLDER with the first program. Then each program in turn serves that data, three times.
It prints the least of some runs' milliseconds, and of the nodes' CPU.
"""
import contextlib, os, subprocess, sys, time, urllib.parse, urllib.request

folder, port, programs = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
addrs = [f"127.0.0.1:{port + i}" for i in range(5)]
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FIRST, DAY, MOVERS = 1767225600, 86400, 30000


def retry(call):
    for _ in range(200):
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            return call()
        time.sleep(0.3)
    return call()


def cli(program, *args):
    retry(lambda: subprocess.run([program, *args, "--addr", addrs[0]], check=True, capture_output=True))


def load(name, feeder, meters, times, value):
    one = "".join(f"p,feeder={feeder},meter=@ {name}={value(t)} {FIRST + t}\n" for t in times)
    n = max(1, 1000000 // len(one))
    for i in range(0, len(meters), n):
        body = "".join(one.replace("@", str(m)) for m in meters[i:i + n]).encode()
        retry(lambda: web.open(f"http://{addrs[0]}/api/v2/write?precision=s", body).read())


def fill(program):
    hours, quarters = (lambda a, b: range(a * DAY, b * DAY, 3600)), range(98 * DAY, 102 * DAY, 900)
    hundred, use = (lambda n: range(1000 * n, 1000 * n + 100)), lambda t: 5000 + t // 3600
    load("kwh", 1, hundred(1), hours(0, 120), use)
    load("kwh", 2, hundred(2), hours(0, 120), lambda t: 0)
    load("kwh", 3, hundred(3), hours(0, 120), lambda t: 0)
    load("kwh", 13, hundred(3), hours(0, 120), use)
    load("kwh", 14, hundred(4), hours(0, 60), use)
    load("kwh", 4, hundred(4), hours(60, 120), lambda t: 0)
    load("kwh", 5, hundred(5), hours(0, 120), lambda t: 1 + t % DAY // 3600)
    load("kwh", 6, hundred(6), hours(0, 120), lambda t: use(t) % (5000 + 24 * 98))
    load("kw", 7, range(7000, 8500), quarters, lambda t: 1 + t % 7)
    load("kw", 8, range(10000, 11500), [t for t in quarters if t % 7200 in (0, 900, 4500)], lambda t: 1 + t % 7)
    load("kw", 9, range(20000, 20100), [t for t in quarters if t != 100 * DAY], lambda t: 10)
    load("kw", 10, range(20000, 20100), [100 * DAY], lambda t: 10)
    cli(program, "declare", "channel", "p.kw", "load", "--interval", "15m")


def fill_movers(_):
    movers = range(100000, 100000 + MOVERS)
    for i in range(0, MOVERS, 300):
        load("v", 1000 + i // 300, movers[i:i + 300], range(0, 2 * DAY, 3600), lambda t: t)
        load("v", 2000 + i // 300, movers[i:i + 300], range(2 * DAY - (3600 if i % 3000 == 0 else 0), 4 * DAY, 3600), lambda t: t)


CASES = {
    "a day of 100 registers in use": (1, DAY, "increase"), "the same, never used": (2, DAY, "increase"), "never used, with namesakes": (3, DAY, "increase"),
    "at zero since a move": (4, DAY, "increase"), "undeclared daily counters": (5, DAY, "increase"), "replaced two days before": (6, DAY, "increase"),
    "an hour of 1,500 steady loads": (7, 3600, "total"), "a day of those": (7, DAY, "total"), "a day of 1,500 with lone readings": (8, DAY, "total"),
    "an hour with 100 strays": (10, 3600, "total"),
}


@contextlib.contextmanager
def cluster(program, data):
    nodes = [subprocess.Popen([program, "node", "--dir", f"{folder}/{data}/{i}", "--listen", addr, "--join", ",".join(addrs)], env={**os.environ, "GOMAXPROCS": "2"},
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i, addr in enumerate(addrs)]
    try:
        yield lambda: sum(int(open(f"/proc/{n.pid}/task/{t}/schedstat").read().split()[0]) for n in nodes for t in os.listdir(f"/proc/{n.pid}/task")) / 1e6
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()


def cost(cpu, call):
    used, began = cpu(), time.time()
    call()
    return 1000 * (time.time() - began), cpu() - used


def ask(feeder, length, kind):
    window = {name: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(FIRST + 100 * DAY + at)) for name, at in (("from", 0), ("to", length))}
    query = {"feeder": feeder, "every": "1h", "total": "true", kind: "true", **window}
    return retry(lambda: web.open(f"http://{addrs[0]}/v1/summary?" + urllib.parse.urlencode(query)).read())


for data, fill_data in ("doubts", fill), ("movers", fill_movers):
    if not os.path.exists(f"{folder}/{data}"):
        os.makedirs(f"{folder}/{data}")
        with cluster(programs[0], data):
            cli(programs[0], "init")
            fill_data(programs[0])
for program in programs * 3:
    show = lambda name, runs: print(f"{os.path.basename(program):16} {name:36} {min(r[0] for r in runs):8.1f} {min(r[1] for r in runs):8.1f}", flush=True)
    with cluster(program, "doubts") as cpu:
        for name, case in CASES.items():
            show(name, [cost(cpu, lambda: ask(*case)) for _ in range(21)])
    with cluster(program, "movers") as cpu:
        cli(program, "declare", "ids", "undeclared")
        for ids in "unique", "undeclared":
            show(f"ids {ids}, with {MOVERS} moved", [cost(cpu, lambda: cli(program, "declare", "ids", ids))])
