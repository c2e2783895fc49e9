#!/usr/bin/env python3
"""With ids per feeder, meter 2 of the empty feeder is not meter 2 of feeder 14. An export by meter should import again. --control exports all feeders."""
from kit import *

with Cluster() as c:
    must(c, "declare", "ids", "per-feeder")
    c.save([line(14, 1, T, 1.0), line(14, 2, T, 2.0), f"power,meter=2 kw=3 {T}"])
    export = must(c, "query", "--format", "csv", *(["--all"] if CONTROL else ["--meter", "1,2"]))
    before = c.points(all="true")
    must(c, "delete", "--meter", "1,2", "--yes")
    done = c.cli("import", "-", input=export)
    if done.returncode or c.points(all="true") != before:
        bug(f"the export does not come back: {done.stderr.strip()!r}")
    print("OK")
