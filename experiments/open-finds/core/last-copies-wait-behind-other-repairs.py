#!/usr/bin/env python3
"""DI2: two of five machines get empty disks at once. Ranges that are down to one copy wait behind ranges that have two.

With --control the two machines stay dead, which leaves the same ranges with one copy. Those are then copied first.
The verdict is by order, not by time: a last copy is overtaken if, on every node that copies it, more than four
copies of better-off ranges (four run at once) finished first. So its own began only after one of those had ended.
"""
from kit import *

RATE = os.environ.get("RATE", "64KiB")


def copies(c, nodes, since):
    found = {}
    for i in nodes:
        for text in c.logged(i, "copied history"):
            at = datetime.fromisoformat(re.search(r"time=(\S+)", text)[1]).timestamp() - since
            if at > 0 and "whole=true" in text:
                found.setdefault(i, []).append((at, re.search(r"range=(\S+)", text)[1], int(re.search(r"bytes=(\d+)", text)[1])))
    return found


with Named(5, ["--split-bytes", "64KiB"]) as c:
    for f in range(1, 41):
        c.save(lines(feeder_rows(f, range(100 * f, 100 * f + 20), 2000)))
    seen = []
    def settled():
        time.sleep(1)
        seen.append(c.healthy() and c.status()["ranges"])
        return seen[-1] and seen[-8:] == [seen[-1]] * 8
    until(settled, 120, "the splits did not end")
    print(seen[-1], "ranges", c.status().get("bytes"), "bytes")
    need(seen[-1] >= 50, "too few ranges")
    c.kill(*range(5))
    c.flags = ["--repair-rate", RATE]
    c.start(*range(5))
    time.sleep(8)
    until(c.healthy, 150, "not healthy after the restart")

    c.kill(3, 4)
    c.wipe(3, 4)
    began = time.time()
    if CONTROL:
        time.sleep(45)
    else:
        c.flags = ["--repair-rate", "24KiB"]  # so that 2 MB stand for a disk of history
        c.start(3, 4)
        time.sleep(10)
        until(c.healthy, 200, "the repair did not end")
    done = copies(c, range(5), began)
    by_range = {}
    for i, rows in done.items():
        for at, r, size in rows:
            by_range.setdefault(r, {}).setdefault(i, at)
    last = {r for r, by in by_range.items() if (len(by) >= 2 if CONTROL else {3, 4} <= set(by))}
    need(last, "no range was down to one copy")
    for i, rows in done.items():
        print(f"n{i} finished (L: a last copy):", " ".join(f"{'L' if r in last else '-'}{at:.0f}s" for at, r, _ in rows))
    ahead = {r: min(sum(o not in last and t < at for t, o, _ in done[i]) for i, at in by_range[r].items()) for r in last}
    late = [r for r in last if ahead[r] > 4]
    if late:
        r = max(late, key=ahead.get)
        bug(f"{len(late)} of {len(last)} ranges with one copy waited; {r} had one for {min(by_range[r].values()):.0f} s, behind {ahead[r]} ranges that had two")
    print(f"ok: {len(last)} last copies went first")
