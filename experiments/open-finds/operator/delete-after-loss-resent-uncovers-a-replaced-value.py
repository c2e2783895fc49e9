#!/usr/bin/env python3
"""`loss resent --all` returns before its survey has ended. A delete just afterwards brings back the value that the deleted reading had replaced, for good.

Right: after both commands have exited with 0, the meter has no reading.
The control waits until the empty feeder answers again before it deletes.
"""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__))); from kit import *
import itertools, re

with Site(8, flags=["--split-bytes", "100KiB"]) as c:
    c.save([reading("", m, T + k, 1.0) for m in range(20) for k in range(50000)])  # history with no feeder, for the survey to go through
    c.save([reading("", 99, T, 1.0)] + [reading(f, 100 * f + m, T + 900 * k, random.random()) for f in range(1, 10) for m in range(10) for k in range(1000)])
    c.must("delete", "--meter", "909", "--yes")  # so that the points are in files, and the ranges split

    def plan():
        """Three seats of the empty feeder's range, r2, that spare one of its keepers and cost another range; and a feeder whose range can spare them."""
        rows = [row.split() for row in c.must("status", "--ranges").splitlines()[2:]]
        if not all(re.fullmatch(r"(n\d[, ]?){5}", " ".join(row[-2:])) for row in rows):
            return None
        seats = {" ".join(row[2:-3]): [int(name[1:]) for name in ",".join(row[-2:]).split(",")] for row in rows}
        own = seats.pop("points")
        for lost in map(set, itertools.combinations(own, 3)):
            spared = [f for f in range(1, 10) if not lost <= set(seats.get(f'feeder "{f}"', lost))]
            if spared and lost != set(own[:3]) and any(lost <= set(others) for others in seats.values()):
                return sorted(lost), sorted(set(own) - lost), spared[0]

    until(plan, 90, "the ranges have not spread")
    time.sleep(5)
    c.must("balance", "pause")
    c.must("status", "--wait")
    lost, left, feeder = plan() or short("the ranges have moved on")

    c.save([reading(feeder, m, T + k, 1.0) for m in range(20) for k in (-1, 60000)])
    c.kill(*left)
    correction = [reading(feeder, 99, T, 7.0)]
    c.save(correction, via=lost[0])
    c.kill(*lost)
    c.wipe(*lost)
    c.start(*left, *lost)
    until(lambda: c.cli("node", "forget", "--accept-loss", *(f"n{i}" for i in lost), via=left[0], timeout=120).returncode == 0, 100, "the loss was not accepted")
    c.save(correction)
    need(c.show("loss", "resent", "--all").returncode == 0, "the marks stay")
    surveyed = lambda: until(lambda: c.cli("query", "--feeder", '""', "--to", stamp(T + 1)).returncode == 0, 90, "the survey does not end")
    if CONTROL:
        surveyed()
    until(lambda: c.show("delete", "--feeder", str(feeder), "--yes").returncode == 0, 90, "no delete")
    surveyed()
    time.sleep(10)
    if rows := c.export("--meter", "99"):
        bug(f"the reading was corrected to 7 and deleted, and is served unmarked as {rows}")
    print("OK")
