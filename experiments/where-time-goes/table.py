#!/usr/bin/env python3
"""Says where machines' time went in each phase, from the files that sample.py wrote."""

import argparse
import csv
import statistics
from pathlib import Path

Sample = dict[str, float]


def read(path: Path) -> list[Sample]:
    with path.open() as file:
        return [{name: float(value) for name, value in row.items() if value} for row in csv.DictReader(file)]


def rates(samples: list[Sample], start: float, end: float) -> Sample:
    """Growth a second. Steps in which a counter fell, as at a restart, are left out."""
    inside = [s for s in samples if start - 1 <= s["time"] <= end + 1]
    grown: Sample = {}
    took: Sample = {}
    for before, after in zip(inside, inside[1:]):
        for name in before.keys() & after.keys():
            if after[name] >= before[name]:
                grown[name] = grown.get(name, 0) + after[name] - before[name]
                took[name] = took.get(name, 0) + after["time"] - before["time"]
    return {name: grown[name] / took[name] for name in grown} | ({"cores": inside[0]["cores"]} if grown else {})


def figures(r: Sample) -> Sample:
    share = 100 / r["cores"]
    own = r.get("own_user", 0) + r.get("own_kernel", 0)
    row = {
        "% computing": share * r.get("own_user", 0),
        "% in its system calls": share * r.get("own_kernel", 0),
        "% in other processes and the kernel": share * max(r["user"] + r["kernel"] - own, 0),
        "% withheld by the host": share * r["steal"],
        "% idle, on disk": share * r["iowait"],
        "% idle": share * r["idle"],
        "% of time some task lacks a core": 100 * r["cpu_stall"],
        "% of time some task waits for disk": 100 * r["io_stall"],
        "MB sent a second": r["sent_bytes"] / 1e6,
        "packets sent a second": r["sent_packets"],
    }
    row |= {name.removesuffix("_total") + " a second": value for name, value in r.items() if name.endswith("_total")}
    for name in "log_sync", "gathered_offer":
        if count := r.get(name + "_seconds_count"):
            row[f"ms a {name}"] = 1000 * r[name + "_seconds_sum"] / count
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start", type=float, required=True, help="the Unix time from which phases count")
    parser.add_argument("--phase", action="append", required=True, metavar="NAME:FROM:TO", help="in seconds")
    parser.add_argument("files", type=Path, nargs="+", help="each in a folder that is named after its machine")
    args = parser.parse_args()
    machines = {path.parent.name: read(path) for path in args.files}
    for phase in args.phase:
        name, start, end = phase.split(":")
        seen = {m: figures(r) for m, s in machines.items() if (r := rates(s, args.start + float(start), args.start + float(end)))}
        print(f"\n{name}, {len(seen)} machines\n\n| | mean | median | 90% | most | which |\n|---|---|---|---|---|---|")
        for figure in dict.fromkeys(f for row in seen.values() for f in row):
            ranked = sorted((row[figure], m) for m, row in seen.items() if figure in row)
            values = [value for value, _ in ranked]
            cells = statistics.mean(values), statistics.median(values), values[len(values) * 9 // 10], values[-1]
            print("|", figure, "|", " | ".join(f"{cell:,.1f}" for cell in cells), "|", ranked[-1][1], "|")


if __name__ == "__main__":
    main()
