#!/usr/bin/env python3
"""Measures what journal/columns-in-sql.md gives beside the seven jobs.

    targets.py GATEWAY METERS

The cluster has no credentials and does nothing else. It holds what experiments/figures/utility-jobs.py loaded for so many
meters, 4,000 or more, and the attributes in that script's meters.csv. CPU includes the processes' idling.
"""
import json
import re
import socket
import statistics
import struct
import sys
import threading
import time
import urllib.request

GATEWAY, METERS = sys.argv[1], int(sys.argv[2])
READINGS = METERS * 2981
DAY = "channel = 'm.kw' and time >= '2026-10-10' and time < '2026-10-11'"
fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
NODES = [node["addr"] for node in json.load(fetch(f"http://{GATEWAY}/v1/nodes"))]
room = bytearray(1 << 20)


def cpu_of(addr):
    return float(re.search(r"^process_cpu_seconds_total (.*)", fetch(f"http://{addr}/metrics").read().decode(), re.M)[1])


def cost(work, runs=5):
    """The medians of the gateway's seconds, and of all nodes'."""
    spent = []
    for _ in range(runs):
        before = cpu_of(GATEWAY), sum(map(cpu_of, NODES))
        work()
        spent.append((cpu_of(GATEWAY) - before[0], sum(map(cpu_of, NODES)) - before[1]))
    return [statistics.median(each) for each in zip(*spent)]


def sql(statement):
    return fetch(f"http://{GATEWAY}/v1/sql", f"set time zone 'Europe/Berlin'; {statement}".encode()).read().decode()


def received(statement):
    return int(re.search(r"Received: (\d+)", sql("explain analyze " + statement))[1])


def drain_http(path):
    answer = fetch(f"http://{GATEWAY}{path}")
    while answer.readinto(room):
        pass


def drain_postgres(statement):
    host, port = GATEWAY.rsplit(":", 1)
    with socket.create_connection((host, int(port))) as server:
        for kind, body in (b"", b"\0\3\0\0user\0any\0database\0meterline\0\0"), (b"Q", statement.encode() + b"\0"):
            server.sendall(kind + struct.pack("!I", len(body) + 4) + body)
            tail = b""
            while not tail.endswith(b"Z\0\0\0\5I"):
                count = server.recv_into(room)
                assert count, "the gateway hung up"
                tail = (tail + room[max(count - 64, 0):count])[-64:]
    assert b"SELECT " in tail or b"COPY " in tail, tail


def bill(window):
    return f"""select meter, case when extract(hour from time) < 6 then 0 when extract(hour from time) between 17 and 20 then 1 else 2 end,
      sum(sum) from increases('1 hour', {window}) where channel = 'm.kwh' group by 1, 2"""


def waits(statement_of, rows, seconds):
    """Those of one statement after another, in ms and in order."""
    spent, end = [], time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        assert sql(statement_of(len(spent))).count("\n") == rows + 1
        spent.append(1000 * (time.monotonic() - began))
    return sorted(spent)


MONTH = "'2026-10-01', '2026-11-01'"
blocks = received("select count(*) from (select * from readings where channel = 'm.kwh' offset 0) r")
for name, window in ("the month", MONTH), ("27 days within it", "'2026-10-03', '2026-10-30'"):
    energy = f"select meter, sum from increases('1 month', {window}) where channel = 'm.kwh'"
    print(f"{name}: energy takes {sum(cost(lambda: sql(energy))):.2f} s, and the bill's bands {sum(cost(lambda: sql(bill(window)))):.2f} s",
          f"and {received(bill(window)) / blocks:.1%} of the month's blocks' bytes")

for name, statement in {
    "a filter": "select count(*) from readings where channel = 'm.kw' and value * value > extract(hour from time)",
    "a group by band and size": "select extract(hour from time) < 6, value > 1, sum(value) from readings where channel = 'm.kw' group by 1, 2",
    "stddev by meter": "select meter, stddev(value) from readings where channel = 'm.kw' group by 1",
}.items():
    gateway, nodes = cost(lambda: sql(statement))
    print(f"{name}: {READINGS / (gateway + nodes) / 1e6:.0f} million rows a second of CPU; the gateway has {gateway:.2f} s, and nodes {nodes:.2f}")

for channel in "m.kw", "m.kwh":
    rows = f"select * from readings where feeder in ('1', '2', '3', '4') and channel = '{channel}'"
    csv = cost(lambda: drain_http(f"/v1/points?feeder=1..4&channel={channel}"))
    for name, statement in ("SELECT", rows), ("COPY as CSV", f"copy ({rows}) to stdout csv"):
        wire = cost(lambda: drain_postgres(statement))
        print(f"{channel} by {name}: {wire[0] / csv[0]:.2f} times the gateway's CPU for CSV, and {sum(wire) / sum(csv):.2f} with the nodes'")

spent = []
seconds = sum(cost(lambda: spent.extend(waits(lambda i: f"""select time, sum(value) from readings r join meters m on m.meter = r.meter
  and time >= valid_from and time < valid_to where transformer = 'T{100000 + i * 1000 % METERS + i % 50}' and {DAY} group by 1""", 96, 5)), 1))
print(f"a transformer's day: {1000 * seconds / len(spent):.1f} ms of CPU, and a median of {statistics.median(spent):.1f} ms in {len(spent)}")

for name in "alone", "beside the bill":
    done = threading.Event()

    def keep_billing():
        while name != "alone" and not done.is_set():
            sql(bill(MONTH))

    threading.Thread(target=keep_billing).start()
    spent = waits(lambda i: f"select max(value) from readings where meter = '{100000 + i * 37 % METERS}' and {DAY}", 1, 10)
    done.set()
    print(f"a meter's day, {name}: median {statistics.median(spent):.1f} ms, p99 {spent[len(spent) * 99 // 100]:.1f} ms, in {len(spent)}")
