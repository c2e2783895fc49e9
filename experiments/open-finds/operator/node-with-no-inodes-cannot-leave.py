#!/usr/bin/env python3
"""`node leave` does not end for a node whose disk has no free inode, though it has no seat and no store left.

Another program takes each inode that is freed. With --bytes it takes each byte instead, and with --once it fills the disk only once.
If the command does succeed, the disk is cleaned up and the node restarted, to see whether the drain lasts.

Right: the node leaves, and takes no seat until `--cancel` (ME4, ME5).
The control has a sound disk. Needs root.
"""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__))); from kit import *

with Disks(6, size="300m", flags=["--split-bytes", "100KiB"]) as c:
    c.save([reading(f, 100 * f + m, T + 900 * k, random.random()) for f in range(1, 10) for m in range(10) for k in range(1000)])
    c.must("delete", "--meter", "909", "--yes")  # so that the points are in files, and the ranges split
    seats = lambda: c.must("status", "--ranges").count("n5")
    until(seats, 60, "n5 has no seat")
    take = c.take_bytes if "--bytes" in sys.argv else c.take_inodes
    done = threading.Event()

    def hog():
        while not done.wait(0.002) and "--once" not in sys.argv:
            take(5)

    hogger = threading.Thread(target=hog if not CONTROL else None, daemon=True)
    if not CONTROL:
        take(5)
    hogger.start()
    left = c.show("node", "leave", "n5", "--timeout", "70s")
    c.kill(5)
    done.set()
    hogger.join()
    c.free(5)
    if left.returncode != 0:
        need("seats: 0, stores: 0" in left.stderr, "it still holds something")
        bug("n5 holds nothing, and after 70 s is still not safe to switch off; nothing says why")
    print("stored:", os.path.exists(c.dir(5) + "/leaving"))
    c.start(5)
    end = time.time() + 40
    while time.time() < end:
        if seats():
            c.show("node", "list")
            bug("n5 was safe to switch off, was never told to stay, and has seats again")
        time.sleep(1)
    print("OK")
