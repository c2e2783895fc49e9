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
    c.kill(*range(c.n))
    c.bin, began = binary(), time.time()
    for i in range(c.n):
        c.start(i)
    until(c.status, 60, "the upgraded nodes gave no status")
    need(c.cli("status", "--wait", "--timeout", "300s", timeout=310).returncode == 0, "the cluster is not healthy")
    print(f"healthy after {time.time() - began:.1f} s", flush=True)
    need(c.cli("query", "--feeder", '""', "--latest").returncode == 0, "the empty feeder cannot be read")
    if failed := poll(c, "converted", range(5, 10)):
        bug(f"{failed} batches failed")
