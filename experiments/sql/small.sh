#!/bin/bash
# Prints a gateway's CPU for a meter's hour of the demo: as JSON, by a prepared statement, and by a plain one.
# Usage: small.sh PORT PID. It needs wrk and pgbench.
set -eu
port=$1 pid=$2 seconds=${SECONDS_EACH:-3}
from=$(date -u -d '3 hours ago' +%FT%H:00:00Z) to=$(date -u -d '2 hours ago' +%FT%H:00:00Z)
ticks() { awk '{print $14 + $15}' "/proc/$pid/stat"; }
json() { wrk -t1 -c2 -d"$seconds" "http://127.0.0.1:$port/v1/points?meter=8812&channel=power.kw&from=$from&to=$to&format=json" | awk '/requests in/ {print $1}'; }
sql() {
  pgbench -n -h 127.0.0.1 -p "$port" -c2 -T"$seconds" -M "$1" -D meter="${2}8812$2" -D from="$2$from$2" -D to="$2$to$2" -f - meterline \
    <<<"select * from readings where meter = :meter and channel = 'power.kw' and time >= :from and time < :to" | awk '/actually processed/ {print $NF}'
}
prepared() { sql prepared ""; }
plain() { sql simple "'"; }
for round in 1 2 3; do
  for way in ${WAYS:-json prepared plain}; do
    before=$(ticks) count=$($way)
    printf '%s %d µs   ' "$way" $((($(ticks) - before) * 10000 / count))
  done
  echo "(round $round)"
done
