#!/bin/bash
# Measures seven nodes that hold real years of history. It needs Linux, root, jq, Python 3, and 9 bytes of disk a point for a restore.
# Usage: history.sh PROGRAMS FOLDER load|repair|long|backup|restore, in that order. All but the first may be repeated.
set -euo pipefail
here=$(realpath "$(dirname "$0")") programs=$(realpath "$1") dir=$2 step=$3
meters=${METERS:-400} days=${DAYS:-1826} seed=${SEED:-1} nodes=7 up=
PATH=$programs:$PATH
mkdir -p "$dir"

bench() {
	meterlab bench --binary meterline --dir "$dir" --nodes $nodes --seed "$seed" --meters "$meters" --aged "$days" --batch 10 --timeout 5s \
		--final-check=false --json "$@" 2>"$dir/table" >"$dir/report.json" || tail -n 1 "$dir/table"
}

start() {
	: >"$dir/up.log"
	meterline up --dir "$dir/$1" --nodes $nodes --port "$2" >"$dir/up.log" 2>&1 &
	up=$!
	until grep -q ^ready "$dir/up.log"; do kill -0 $up && sleep 0.05; done
	export METERLINE_ADDR=127.0.0.1:$2
}
stop() { [ -z "$up" ] || { kill "$up" && wait "$up" || true; } && up=; }
trap stop EXIT
port() { jq .port "$dir/cluster/cluster.json"; }

evict() {
	sync
	find "$dir" -type f | python3 -c '
import os, sys
for name in sys.stdin.read().splitlines():
    with open(name) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)'
}

# used prints the nodes' hundredths of a second of CPU, and the bytes that they have read from the disk.
used() {
	for pid in $(pgrep -P "$up" -f " node "); do cat /proc/"$pid"/{stat,io}; done |
		awk 'NF > 20 { cpu += $14 + $15 } /^read_bytes/ { bytes += $2 } END { printf "%d %.0f\n", cpu, bytes }'
}

# rest waits until merges and moves have ended, or for two minutes.
rest() {
	local before after
	for _ in $(seq 60); do
		before=$(used) && sleep 2 && after=$(used)
		((${after% *} - ${before% *} > 80)) || return 0
	done
	echo "the nodes are still busy"
}

# measure leaves a command's output in a file.
measure() {
	local before after TIMEFORMAT="$1: %2R s, command %1U + %1S s of CPU"
	before=($(used))
	{ time "${@:2}" >"$dir/answer" 2>"$dir/errors" || tail -n 1 "$dir/errors"; } 2>&1 | tr '\n' ,
	after=($(used))
	echo " nodes $(((after[0] - before[0]) * 10)) ms and $(((after[1] - before[1]) / 1000000)) MB read"
}

cold() {
	stop && evict
	local TIMEFORMAT='ready in %1R s'
	time start cluster "$(port)"
	measure "$1" meterline query --all --format csv "${@:2}"
}

holds() { meterline query --all --every 1mo --to "$(date -ur "$dir/loaded" +%F)" --format csv | cut -d, -f1-7,10,11 | cksum; }

# short prints how long some range lacked a copy, and what was copied until the killed node came back.
short() {
	local addrs first= last
	addrs=$(seq -s, -f "127.0.0.1:%.0f" "$(port)" $(($(port) + nodes - 1)))
	until grep -q 'killed' "$dir/table"; do kill -0 "$1" && sleep 0.1; done
	first=$(date +%s.%N) last=$first
	until grep -q 'running again' "$dir/table"; do
		[ "$(meterline status --json --addr "$addrs" | jq .ranges_under_replicated)" = 0 ] || last=$(date +%s.%N)
		kill -0 "$1" && sleep 0.5
	done
	awk -v from="time=$(date -ud "@$first" +%FT%T)" -v to="time=$(date -u +%FT%T)" -v first="$first" -v last="$last" '
		/copied history/ && $1 > from && $1 < to { split($6, pair, "="); bytes += pair[2]; copies++; nodes += !seen[FILENAME]++ }
		END { printf "whole %.0f s after the kill: %.0f MB in %d copies to %d nodes\n", last - first, bytes / 1e6, copies, nodes }' "$dir"/cluster/node*.log
}

[ "$step" = load ] || [ -e "$dir/loaded" ]
case $step in
load)
	bench --workers 32 --mix meter-1h --rate 1 --warmup 0s --duration 1s --max-lateness 1m
	grep '^history.*points' "$dir/table"
	touch "$dir/loaded"
	start cluster "$(port)" && rest
	meterline status | grep -E '^(stored|ranges)'
	du -sb "$dir/cluster"
	;;
repair)
	start cluster "$(port)" && rest && stop
	: >"$dir/table"
	TZ=UTC bench --mix daily --rate "${RATE:-500}" --cache 1GB --settle 3s --warmup 2s --duration 56s --fault kill --fault-at 15s --fault-for 40s --node-arg=--repair-after=5s &
	short $!
	wait
	jq -r -f "$here/summary.jq" "$dir/report.json"
	jq -c '[.figures.periods[] | {name, kB_read_a_query: (.disk_bytes_per_query / 1000 | round)}]' "$dir/report.json"
	;;
long)
	start cluster "$(port)" && rest
	year=(--every 1d --from "$(date -ud "$(date -ur "$dir/loaded" +%F) -1 year" +%F)" --to "$(date -ur "$dir/loaded" +%F)")
	cold latest --latest
	cold "a year by day, as a total" "${year[@]}" --total && mv "$dir/answer" "$dir/total"
	cold "a year by day, each meter" "${year[@]}"
	python3 - "$dir/total" "$dir/answer" <<-'END'
		import collections, csv, sys
		totals, each = (list(csv.DictReader(open(name))) for name in sys.argv[1:])
		loads = collections.Counter()
		for row in each:
		    loads[row["time"]] += float(row["sum"]) / 8640
		print(len(totals), "days' totals are within", f"{max(abs(float(row['sum']) / loads[row['time']] - 1) for row in totals[1:]):.2%}", "of the sums of their readings")
	END
	cold "all years by month, as a total" --every 1mo --total
	measure idle sleep 1
	;;
backup)
	rm -rf "$dir/backups"
	start cluster "$(port)" && rest
	measure "the first backup" meterline backup "$dir/backups" --rate 1GiB
	du -sb "$dir/backups"
	measure "nothing new" meterline backup "$dir/backups" --rate 1GiB
	measure "one in 30" meterline backup "$dir/backups" --rate 1GiB --read-back-one-in 30 && cat "$dir/answer"
	holds >"$dir/holds"
	;;
restore)
	start restored $(($(port) + 20))
	measure restore meterline restore "$dir/backups" && cat "$dir/answer"
	meterline status | grep -E '^ranges'
	holds | cmp - "$dir/holds" && echo "every series has the same months"
	stop && rm -r "$dir/restored"
	;;
*) echo "there is no step $step" >&2 && exit 2 ;;
esac
