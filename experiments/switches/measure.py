#!/usr/bin/env python3
"""Measures the CPU of totals and increases of meters that have changed feeder, against those of meters that have not.

usage: measure.py PROGRAM FOLDER FIRST_PORT [WORD...]

It starts five nodes in FOLDER, and loads them if that is new. Only the cases that have all the words are run.
Each pair of feeders has METERS that report every 10 s for four days and may move, and as many with two days that do not.
"""
import csv, io, os, statistics, subprocess, sys, time, urllib.parse, urllib.request
from concurrent.futures import ThreadPoolExecutor

program, folder, port, words = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
METERS, REPEATS, DAY = int(os.environ.get("METERS", 500)), int(os.environ.get("REPEATS", 5)), 8640
END = 4 * DAY
# The first feeder of each pair, and the readings that its meters send under the second.
AWAY = {10: (END, END), 20: (END - 30, END), 30: (END - DAY, END), 40: (END - 1080, END - 360)}
CASES = {"just switched": (20, END - 60, END), "a day later": (30, END - 60, END), "back again": (40, END - 60, END),
         "as they left": (40, END - 1110, END - 1050), "the whole day": (40, END - DAY, END)}
addrs = [f"127.0.0.1:{port + i}" for i in range(5)]
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def retry(call):
    for _ in range(200):
        try:
            return call()
        except (OSError, subprocess.CalledProcessError):
            time.sleep(0.3)
    return call()


def cli(*args):
    retry(lambda: subprocess.run([program, *args, "--addr", addrs[0]], check=True, capture_output=True))


def load(feeder, meters, start, end):
    for at in range(start, end, DAY):
        one = "".join(f"p,feeder={feeder},meter=@ kw={1 + k * k % 7},kwh={1000 + k / 128 + k * k % 7 / 1024} {first + 10 * k}\n" for k in range(at, min(end, at + DAY))).encode()
        n = max(1, 400000 // len(one))
        put = lambda i: retry(lambda: web.open(f"http://{addrs[i // n % 5]}/api/v2/write?precision=s", b"".join(one.replace(b"@", b"%d" % m) for m in meters[i:i + n])).read())
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put, range(0, len(meters), n)))


def cpu():
    return sum(int(open(f"/proc/{n.pid}/task/{t}/schedstat").read().split()[0]) for n in nodes for t in os.listdir(f"/proc/{n.pid}/task")) / 1e6


def cost(start, end, **query):
    """The milliseconds of one query, and its rows."""
    window = {name: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(first + 10 * k)) for name, k in (("from", start), ("to", end))}
    url = f"http://{addrs[0]}/v1/summary?" + urllib.parse.urlencode(dict(total="true", every="1m" if end - start < 360 else "1h", **window, **query))
    used = cpu()
    rows = list(csv.DictReader(io.StringIO(web.open(url).read().decode())))
    return cpu() - used, rows


def compare(name, pair, start, end, select, **query):
    """Asks of the pair and of the one that never moves, in turns. The new feeder has the meters of both."""
    runs = [[cost(start, end, **select(p), **query) for p, select in ((10, SELECT['both'] if 'new' in name else select), (pair, select))] for _ in range(REPEATS + 1)][1:]
    plain, moved = (statistics.median(run[i][0] for run in runs) for i in (0, 1))
    sums = [[(round(float(row["sum"]), 6), row["count"], row["estimated"]) for row in rows] for _, rows in runs[0]]
    if ("both" in name or "list" in name) and (sums[0] != sums[1] or not sums[0]):
        sys.exit(f"{name}: {sums[1]} in place of {sums[0]}")
    print(f"{name:60} {plain:7.1f} {moved:7.1f} ms {moved / plain:5.1f}", flush=True)


fresh = not os.path.exists(folder)
os.makedirs(folder, exist_ok=True)
nodes = [subprocess.Popen([program, "node", "--dir", f"{folder}/{i}", "--listen", addr, "--join", ",".join(addrs)], env={**os.environ, "GOMAXPROCS": "2"},
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i, addr in enumerate(addrs)]
try:
    if fresh:
        cli("init")
        open(f"{folder}/first", "w").write(str(int(time.time()) // 60 * 60 - 10 * END - 60))
    first = int(open(f"{folder}/first").read())
    movers = lambda pair: range(1000 * pair, 1000 * pair + METERS)
    for pair, (left, back) in AWAY.items() if fresh else ():
        for feeder, start, end in (pair, 0, left), (pair + 1, left, back), (pair, back, END):
            load(feeder, movers(pair), start, end)
        load(pair + 1, range(1000 * pair + 5000, 1000 * pair + 5000 + METERS), 2 * DAY, END)
    SELECT = {"old": lambda p: dict(feeder=p), "new": lambda p: dict(feeder=p + 1), "both": lambda p: dict(feeder=f"{p}..{p + 1}"),
              "list": lambda p: dict(meter=",".join(map(str, movers(p))))}
    for ids in "undeclared", "unique":
        cli("declare", "ids", ids)
        time.sleep(3)
        for case, (pair, start, end) in CASES.items():
            for kind, query in {"total": dict(channel="p.kw"), "increase": dict(channel="p.kwh", increase="true")}.items():
                for of, select in SELECT.items():
                    if all(word in (name := f"{ids}, {case}: {kind} of {of}") for word in words or [""]):
                        compare(name, pair, start, end, select, **query)
finally:
    for node in nodes:
        node.kill()
        node.wait()
