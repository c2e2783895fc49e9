#!/usr/bin/env python3
"""Prints a machine's counters as CSV, every few seconds, until it is killed. Linux only."""

import argparse
import csv
import http.client
import os
import ssl
import sys
import time
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
METRICS = """points_written_total scans_total follows_total searches_total scans_refused_total writes_refused_total peer_messages_total
    gathered_offers_total carried_requests_total log_sync_seconds_sum log_sync_seconds_count gathered_offer_seconds_sum
    gathered_offer_seconds_count repair_bytes_total leaders_lost_total seats leader_seats cluster_nodes cluster_ranges""".split()
MACHINE = "time cores user kernel idle iowait steal cpu_stall io_stall sent_bytes sent_packets own_user own_kernel".split()


def stall(resource: str) -> float:
    """Seconds in which some task waited for the resource."""
    path = Path("/proc/pressure", resource)
    return int(path.read_text().split()[4].removeprefix("total=")) / 1e6 if path.exists() else 0


def process(pid_file: Path) -> list[float]:
    try:
        fields = Path("/proc", pid_file.read_text().strip(), "stat").read_text().rpartition(")")[2].split()
    except OSError:  # it is down
        return [0, 0]
    return [int(fields[11]) / TICKS, int(fields[12]) / TICKS]


def machine(pid_file: Path, interface: str) -> list[float]:
    user, nice, system, idle, iowait, irq, softirq, steal = (int(n) / TICKS for n in Path("/proc/stat").read_text().split()[1:9])
    sent = [int(Path("/sys/class/net", interface, "statistics", name).read_text()) for name in ("tx_bytes", "tx_packets")]
    times = [user + nice, system + irq + softirq, idle, iowait, steal, stall("cpu"), stall("io")]
    return [time.time(), os.cpu_count() or 1, *times, *sent, *process(pid_file)]


def scrape(node: http.client.HTTPSConnection, token: str) -> dict[str, float]:
    """Sums each metric over its labels. A node that does not answer has none."""
    try:
        node.request("GET", "/metrics", headers={"Authorization": "Bearer " + token})
        lines = node.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        node.close()
        return {}
    sums: dict[str, float] = {}
    for line in lines:
        series, _, value = line.rpartition(" ")
        if (name := series.partition("{")[0].removeprefix("meterline_")) in METRICS:
            sums[name] = sums.get(name, 0) + float(value)
    return sums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pid-file", type=Path, required=True, help="names the node's or the driver's process")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--every", type=int, default=5, help="seconds")
    parser.add_argument("--credentials", type=Path, help="also read the metrics of the node on this machine")
    parser.add_argument("--port", type=int, default=8420)
    args = parser.parse_args()
    node, token = None, ""
    if args.credentials:
        trust = ssl.create_default_context(cafile=args.credentials / "ca.crt")
        node = http.client.HTTPSConnection("localhost", args.port, context=trust, timeout=args.every / 2)
        token = (args.credentials / "token").read_text().strip()
    out = csv.DictWriter(sys.stdout, MACHINE + METRICS)
    out.writeheader()
    while True:
        time.sleep(args.every - time.time() % args.every)  # so that all machines sample together
        row = dict(zip(MACHINE, machine(args.pid_file, args.interface))) | (scrape(node, token) if node else {})
        out.writerow({name: f"{value:.2f}".removesuffix(".00") for name, value in row.items()})
        sys.stdout.flush()


if __name__ == "__main__":
    main()
