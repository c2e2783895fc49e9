#!/usr/bin/env python3
"""Every selection writes the empty feeder as "". `declare exchange --feeder '""'` succeeds, and the exchange should then count. --control leaves --feeder out."""
from kit import *

with Cluster() as c:
    c.save([f"energy,meter=1 kwh={1000 + h + 3 * (h > 36)} {T + 3600 * h}" for h in range(73)])
    done = c.cli("declare", "exchange", *([] if CONTROL else ["--feeder", '""']), "--meter", "1", "--channel", "energy.kwh", "--time", "2026-01-02T12:30:00Z", "--final", "1036.5", "--initial", "1039.5")
    row, = table(must(c, "query", "--feeder", '""', "--increase", "--every", "1d", "--from", "2026-01-02", "--to", "2026-01-03", "--format", "csv"))
    if done.returncode == 0 and abs(float(row["sum"]) - 24) > 1e-6:
        bug(f"{done.stdout.strip()!r}, but the day's use is {row['sum']} for 24, with estimated {row['estimated']}")
    print("OK")
