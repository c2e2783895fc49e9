#!/bin/bash
# Times an import of Parquet, one of CSV and a restore, each into five new nodes, and compares what they then hold.
# It needs Linux, and see journal/backup.md.
# Usage: reload.sh METERLINE METERLAB METERS DAYS PORT
set -eu
meterline=$1 meterlab=$2 meters=$3 days=$4 port=$5
dir=$(mktemp -d) up=
export METERLINE_ADDR=127.0.0.1:$port
stop() { [ -z "$up" ] || { kill "$up"; wait "$up" || true; rm -r "$dir/data"; }; }
trap 'stop; rm -r "$dir"' EXIT
fresh() {
	stop
	"$meterline" up --dir "$dir/data" --port "$port" >"$dir/log" 2>&1 &
	up=$!
	"$meterline" status --wait >/dev/null
}
# cpu prints the clock ticks that the nodes have run for.
cpu() { for pid in $(pgrep -P "$up" -f " node "); do cat /proc/"$pid"/stat; done | awk '{ all += $14 + $15 } END { print all }'; }
measure() {
	local nodes TIMEFORMAT='the command %U + %S s, in %R s'
	nodes=$(cpu)
	time "${@:2}"
	echo "$1: nodes $((($(cpu) - nodes) * 1000 / $(getconf CLK_TCK))) ms"
}
holds() { "$meterline" query --all | cksum; }

fresh
"$meterlab" bench --addr "$METERLINE_ADDR" --meters "$meters" --aged "$days" --mix meter-1d --rate 1 --collectors none \
	--warmup 0s --duration 2s --max-lateness 1m --final-check=false >/dev/null
holds
"$meterline" query --all --output "$dir/all.parquet"
"$meterline" query --all --output "$dir/all.csv"
"$meterline" backup "$dir/backups" --rate 1GiB
for step in "import $dir/all.parquet" "import $dir/all.csv" "restore $dir/backups"; do
	fresh
	measure "${step/$dir\//}" "$meterline" $step
	holds
done
