#!/usr/bin/env python3
"""Times the searches that settle a doubt about an id's other feeders, or about a register's faults.

usage: [SETS=doubts,movers,loads] measure.py FOLDER FIRST_PORT PROGRAM...

It loads five nodes in FOLDER with the first program. Then each program in turn serves that data, three times.
It prints the least of some runs' milliseconds, and of the nodes' CPU.
"""
import contextlib, os, random, subprocess, sys, time, urllib.parse, urllib.request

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


def fill_loads(program):
    draw = random.Random(1)
    for name, feeder, count, step, days in ("kw", 1, 1500, 900, 4), ("free", 2, 1500, 900, 4), ("free", 3, 50, 60, 20), ("free", 4, 1500, DAY, 40):
        for first in range(0, count, 10):  # ten meters miss the same 0.7% of their readings
            times = [t for t in range((100 - days // 2) * DAY, (100 + days // 2) * DAY, step) if draw.random() > 0.007]
            load(name, feeder, range(10000 * feeder + first, 10000 * feeder + first + 10), times, lambda t: 1 + t % 7)
    cli(program, "declare", "channel", "p.kw", "load", "--interval", "15m")
    cli(program, "declare", "ids", "unique")


LOADS = {
    "an hour of 1,500, declared": (1, 3600), "a day of those": (1, DAY), "an hour of 1,500, with no interval": (2, 3600), "a day of the latter": (2, DAY),
    "ten days of 50 each minute": (3, 10 * DAY), "a day of 1,500 daily ones": (4, DAY),
}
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


def time_queries(program, cpu, cases):
    for name, case in cases.items():
        show(program, name, [cost(cpu, lambda: ask(*case)) for _ in range(21)])


def time_ids(program, cpu):
    cli(program, "declare", "ids", "undeclared")
    for ids in "unique", "undeclared":
        show(program, f"ids {ids}, with {MOVERS} moved", [cost(cpu, lambda: cli(program, "declare", "ids", ids))])


def show(program, name, runs):
    print(f"{os.path.basename(program):16} {name:36} {min(r[0] for r in runs):8.1f} {min(r[1] for r in runs):8.1f}", flush=True)


SETS = {
    "doubts": (fill, lambda *on: time_queries(*on, CASES)), "movers": (fill_movers, time_ids),
    "loads": (fill_loads, lambda *on: time_queries(*on, {name: (*case, "total") for name, case in LOADS.items()})),
}
chosen = os.environ.get("SETS", ",".join(SETS)).split(",")
for data in chosen:
    if not os.path.exists(f"{folder}/{data}"):
        os.makedirs(f"{folder}/{data}")
        with cluster(programs[0], data):
            cli(programs[0], "init")
            SETS[data][0](programs[0])
for program in programs * 3:
    for data in chosen:
        with cluster(program, data) as cpu:
            SETS[data][1](program, cpu)
