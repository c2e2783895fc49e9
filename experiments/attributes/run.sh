#!/bin/bash
# Loads ROWS meters' attributes into five nodes on this machine, and times queries. It needs about 12 GB in TMPDIR for 40 million.
set -e
rows=${1:-40000000} dir=$(mktemp -d) addr=127.0.0.1:26420
trap 'kill $up; wait; rm -rf "$dir"' EXIT
go build -o "$dir" ./cmd/meterline ./experiments/attributes
cd "$dir"
./meterline up --dir data --port 26420 >up.log 2>&1 &
up=$!
./attributes -rows "$rows" >meters.csv
timeout 60 sh -c 'until grep -q ^ready up.log; do sleep 0.3; done'
nodes() { for p in $(pgrep -P $up); do cat "/proc/$p/stat"; done | awk '{cpu += $14 + $15; if ($24 > rss) rss = $24} END {print "nodes:", cpu / 100, "CPU s, largest", rss / 256, "MiB"}'; }
TIMEFORMAT='%R s, %U s of CPU'
time ./meterline meters load meters.csv --addr $addr 2>&1 | tail -n 2
nodes
./meterline status --addr $addr | grep -E '^(stored|ranges)'
./attributes -addr $addr -write
time ./meterline meters --where transformer=T51 --format csv --addr $addr | wc -l
