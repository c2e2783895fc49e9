#!/usr/bin/env python3
"""A disk with no free inode never counts as full. Writes use up the log's reserves, and then the retention, the manual's way to make room, cannot be set.

Right: as on a disk with no free bytes, `meterline_disk_full` is set, writes are refused, and the retention can be changed.
The control fills the same disks with bytes. Needs root.
"""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__))); from kit import *

with Disks(5, size="300m") as c:
    c.save(lines(feeder_rows(1, range(10), 100)))
    time.sleep(12)  # for the ballast and the reserves
    (c.take_bytes if CONTROL else c.take_inodes)(*range(5))
    refused = 0
    for k in range(1500):
        refused = refused + 1 if c.write(lines(feeder_rows(2, range(100, 300), 50, 50 * k)))[0] != 204 else 0
        if refused == 5:
            break
    need(refused == 5, "writes go on")
    full = sum(b"\nmeterline_disk_full 1" in c.get("/metrics", i)[1] for i in range(5))
    c.show("status")
    c.show("node", "list")
    changed = c.show("retention", "30d", "--yes", "--timeout", "20s").returncode == 0
    if not full or not changed:
        bug(f"writes get 503, {full} nodes say that their disk is full, and the retention was {'' if changed else 'not '}set")
    print("OK")
