#!/usr/bin/env python3
"""Polls meters that have left or got their feeder, across an upgrade from a8378ce3. See README.md."""
from concurrent.futures import ThreadPoolExecutor
from cluster import *

METERS, BATCH, GAP = range(1000000, 1000000 + int(sys.argv[1])), 5000, 5
BEFORE, AFTER = ("", ",feeder=7") if "named" in sys.argv else (",feeder=7", "")


def batches(feeder, slot):
    return [[f"p{feeder},meter={m} kw={slot} {T + 60 * slot}" for m in METERS[at:at + BATCH]] for at in range(0, len(METERS), BATCH)]


def poll(c, when, slots):
    failed = 0
    for slot in slots:
        bodies, began = batches(AFTER, slot), time.time()
        with ThreadPoolExecutor(len(bodies)) as pool:
            errors = [text for status, text in pool.map(lambda i: c.write(bodies[i], i % c.n), range(len(bodies))) if status != 204]
        print(f"{when}: {len(errors)} of {len(bodies)} failed in {time.time() - began:.2f} s", *errors[:1], flush=True)
        failed += len(errors)
        time.sleep(max(0, began + GAP - time.time()))
    return failed


c = Cluster()
c.bin = os.environ["METERLINE_A8378CE3"]
with c:
    need("unique" not in sys.argv or c.cli("declare", "ids", "unique").returncode == 0, "no ids were declared")
    for slot, feeder in enumerate([BEFORE, AFTER, AFTER]):
        for body in batches(feeder, slot):
            c.save(body)
    poll(c, "a8378ce3", range(3, 5))
    c.bin, failed = binary(), 0
    for i in range(c.n):
        c.signal(signal.SIGTERM, i)
        c.procs.pop(i).wait()
        c.start(i)
        until(lambda: c.get("/ready", i)[0] == 200, 60, f"node {i} is not ready")
        failed += poll(c, f"rolled node {i}", [5 + i])
    need(c.cli("upgrade", "finish").returncode == 0, "finish failed")
    if failed := failed + poll(c, "finished", range(10, 15)):
        bug(f"{failed} batches failed")
    until(lambda: c.cli("query", "--feeder", '""', "--latest").returncode == 0, 60, "the empty feeder stays unreadable")
