#!/usr/bin/env python3
"""Says how a burst was served, phase by phase, from its drivers' JSON reports. It needs meterlab, to merge their waits."""

import argparse
import collections
import json
import subprocess
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def count(report: Report, start: int, end: int) -> collections.Counter[str]:
    """Counts the requests that were due in some seconds."""
    n: collections.Counter[str] = collections.Counter()
    for tick in report["timeline"]:
        if start <= tick["second"] < end:
            offered, failed = tick["waits"]["count"], tick["waits"]["endless"]
            if tick["kind"].startswith("write"):
                n.update(batches=offered, resent=offered * tick["kind"].endswith("resent"), given_up=failed)
            else:
                n.update(queries=offered, late=tick["misses"]["loose"], failed=failed)
    return n


def share(n: collections.Counter[str], part: str, whole: str) -> float:
    return 100 * n[part] / max(n[whole], 1)


def print_phases(reports: dict[str, Report], merged: Report, phases: list[str]) -> None:
    print("| phase | queries a second | % on time | % failed | drivers' % on time: half; 90%; the last | batches | % sent again | given up |\n" + "|---" * 8 + "|")
    for phase in phases:
        name, start, end = phase.split(":")
        span = int(start), int(end)
        n = count(merged, *span)
        ranked = sorted(((100 - share(count(r, *span), "late", "queries"), driver) for driver, r in reports.items()), reverse=True)
        drivers = "; ".join(f"{ranked[i][0]:.1f}" for i in (len(ranked) // 2, len(ranked) * 9 // 10, -1))
        print(f"| {name} | {n['queries'] // (span[1] - span[0]):,} | {100 - share(n, 'late', 'queries'):.1f} | {share(n, 'failed', 'queries'):.2f} |",
              f"{drivers} ({ranked[-1][1]}) | {n['batches']:,} | {share(n, 'resent', 'batches'):.2f} | {n['given_up']:,} |")


def print_kinds(merged: Report) -> None:
    periods = merged["periods"]
    print("\n| p50; p99, ms | " + " | ".join(p["name"] for p in periods) + " |\n" + "|---" * (len(periods) + 1) + "|")
    for kind in sorted({row["kind"] for p in periods for row in p["kinds"]}):
        waits = [next((row["waits"] for row in p["kinds"] if row["kind"] == kind), None) for p in periods]
        cells = ["; ".join("failed" if w[p] is None else f"{w[p]:,.0f}" for p in ("p50_ms", "p99_ms")) if w else "" for w in waits]
        print("|", kind, "|", " | ".join(cells), "|")
    for figure in "fills", "detours", "lapses", "answers":
        print("|", "copies'", figure, "|", " | ".join(f"{p.get('following', {}).get(figure, 0):,}" for p in periods), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--meterlab", default="meterlab")
    parser.add_argument("--phase", action="append", required=True, metavar="NAME:FROM:TO", help="in seconds from the start of the warm-up")
    parser.add_argument("files", type=Path, nargs="+", help="each in a folder that is named after its machine")
    args = parser.parse_args()
    reports = {path.parent.name: json.loads(path.read_text()) for path in args.files}
    # Its exit code only repeats what is printed below.
    merged = json.loads(subprocess.run([args.meterlab, "bench", "merge", "--json", *args.files], capture_output=True, check=False).stdout)
    print_phases(reports, merged, args.phase)
    print_kinds(merged)
    loads = sorted(r["load"]["seconds"] for r in reports.values())
    rows = [row for p in merged["periods"] for row in p["kinds"] if not row["write"]]
    print(f"\nLoading {merged['load']['points']:,} points: half of the drivers in {loads[len(loads) // 2]:.0f} s, 90% in {loads[len(loads) * 9 // 10]:.0f}, the last in {loads[-1]:.0f}.")
    print(f"{merged['wrong']} wrong answers; {sum(row['unchecked'] for row in rows):,} of {sum(row['waits']['count'] for row in rows):,} unchecked.")
    print(f"{merged['points_written']:,} points were acknowledged. Read back: {merged['final_check']}. Void: {merged['void'] or 'no'}.")


if __name__ == "__main__":
    main()
