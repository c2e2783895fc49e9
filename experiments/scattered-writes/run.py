#!/usr/bin/env python3
"""Measures writes on many local nodes, with TLS, one thread each and data in memory. Linux only.

  run.py BIN WORK NODES            loads a cluster, waits until it has spread, and keeps a copy in WORK
  run.py BIN WORK NODES PHASE...   starts that copy and runs ./load, with a client for every five nodes

BIN holds meterline, meterlab and load. See load/main.go for phases and flags.
"""
import json, os, re, shutil, ssl, subprocess, sys, time, urllib.request
from concurrent.futures import ThreadPoolExecutor

programs, work, nodes, args = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4:]
copy, data, secrets = f"{work}/cluster{nodes}", f"/dev/shm/scattered{nodes}", f"{work}/secrets{nodes}"
addrs = [f"127.0.0.1:{23000 + 10 * nodes + i}" for i in range(nodes)]
reach = ["--addr", ",".join(addrs[:5]), "--credentials", secrets + "/admin"]
fleet = ["--meters", str(10_000 * nodes)]


def start(i):
    with open(f"{data}/{i}.log", "w") as log:
        return subprocess.Popen(
            [programs + "/meterline", "node", "--dir", f"{data}/{i}", "--listen", addrs[i], "--zone", f"z{i % 5}", "--join", reach[1],
             "--credentials", secrets + "/node", "--heartbeat", "2s"], stdout=log, stderr=log, env=os.environ | {"GOMAXPROCS": "1"})


def metrics():
    tls = ssl.create_default_context(cafile=secrets + "/admin/ca.crt")
    tls.check_hostname = False
    headers = {"Authorization": "Token " + open(secrets + "/admin/token").read().strip()}
    fetch = lambda addr: urllib.request.urlopen(urllib.request.Request(f"https://{addr}/metrics", headers=headers), context=tls, timeout=60).read().decode()
    pages = list(ThreadPoolExecutor(16).map(fetch, addrs))
    return lambda name: [float(re.search(f"^meterline_{name} (.*)", page, re.M)[1]) for page in pages]


def cpu(processes):
    return sum(int(ticks) for p in processes for ticks in open(f"/proc/{p.pid}/stat").read().split()[13:15]) / 100


def load_history():
    subprocess.run([programs + "/meterline", "init", *reach, "--timeout", "90s"], check=True)
    # The start is past, so the benchmark stops once its history is in.
    subprocess.run([programs + "/meterlab", "bench", *reach, *fleet, "--watch=false", "--fleet-history", "5m", "--long-meters", str(nodes // 2),
                    "--past-feeders", str(nodes // 4), "--past-hours", "1", "--start", "2027-01-05T14:05:00Z"], capture_output=True)
    for _ in range(20):
        time.sleep(4)
        if max(kept := metrics()("kept_bytes")) * nodes < 1.35 * sum(kept):
            break


def measure(servers):
    time.sleep(4)
    driver = subprocess.Popen([programs + "/load", *reach, *fleet, "--clients", str(nodes // 5), *args], stdout=subprocess.PIPE, text=True)
    for phase in [arg for arg in args if not arg.startswith("-")]:
        driver.stdout.readline()
        began, server, own, before = time.time(), cpu(servers), cpu([driver]), metrics()
        result = json.loads(driver.stdout.readline())
        took, server, own, after = time.time() - began, cpu(servers) - server, cpu([driver]) - own, metrics()
        saved = max(result.pop("saved"), 1)
        each = lambda name: (sum(after(name)) - sum(before(name))) / took / nodes
        print(f"{nodes} {phase}: {saved / took:.0f}/s", *(f"{k} {v}" for k, v in result.items()),
              f"| ms a batch: servers {1000 * server / saved:.1f} clients {1000 * own / saved:.1f}",
              f"| a node: {100 * server / took / nodes:.1f}% {each('peer_messages_total'):.0f} envelopes {each('log_sync_seconds_count'):.0f} syncs",
              f"| {max(after('cluster_ranges')):.0f} ranges", flush=True)
    driver.kill()


if args:
    shutil.copytree(copy, data)
else:
    os.makedirs(data)
    subprocess.run([programs + "/meterline", "credentials", secrets], check=True, capture_output=True)
servers = [start(i) for i in range(nodes)]
try:
    measure(servers) if args else load_history()
finally:
    for server in servers:
        server.kill()
        server.wait()
    shutil.rmtree(data) if args else shutil.move(data, copy)
