#!/bin/bash
# Prints the CPU that backups with nothing new cost five nodes and the command. It needs Linux, and see journal/backup.md.
# Usage: measure.sh METERLINE METERLAB DAYS PORT
set -eu
meterline=$1 meterlab=$2 days=$3 port=$4
dir=$(mktemp -d)
export METERLINE_ADDR=127.0.0.1:$port
"$meterline" up --dir "$dir/data" --port "$port" >"$dir/log" 2>&1 &
up=$!
trap 'kill $up; wait; rm -r "$dir"' EXIT
"$meterline" status --wait >/dev/null
"$meterlab" bench --addr "$METERLINE_ADDR" --meters 1000 --aged "$days" --mix meter-1d --rate 1 --collectors none \
	--warmup 0s --duration 2s --max-lateness 1m --final-check=false >/dev/null
sleep 30 # for compaction and moves
"$meterline" balance pause >/dev/null
"$meterline" backup "$dir/backups" --rate 1GiB

# cpu prints the nanoseconds that the nodes have run for.
cpu() {
	for pid in $(pgrep -P $up -f " node "); do cat /proc/"$pid"/task/*/schedstat; done | awk '{ all += $1 } END { printf "%.0f", all }'
}
measure() {
	local nodes TIMEFORMAT='the command %U + %S s, in %R s'
	nodes=$(cpu)
	time "${@:2}" >/dev/null
	echo "$1: nodes $((($(cpu) - nodes) / 1000000)) ms"
}
echo "$(find "$dir/backups/parts" -mindepth 1 -maxdepth 1 | wc -l) parts"
measure idle sleep 1
for _ in 1 2 3; do measure "nothing new" "$meterline" backup "$dir/backups" --rate 1GiB --keep 1; done
