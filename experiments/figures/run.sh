#!/bin/bash
# Takes one run of a table in docs/reference/performance.md, on a Linux machine of 32 idle cores. It needs jq.
# Usage: run.sh PROGRAMS JOB SEED [more flags]. PROGRAMS is a folder with meterline and meterlab, of any release.
set -o pipefail
here=$(realpath "$(dirname "$0")") programs=$(realpath "$1") job=$2 seed=$3 more=("${@:4}")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# pin gives the nodes some cores to share, with so many threads each.
pin() {
	printf '#!/bin/sh\nGOMAXPROCS=%s exec taskset -c %s "%s" "$@"\n' "$2" "$1" "$programs/meterline" >"$scratch/node"
	chmod +x "$scratch/node"
}

sum_up() { jq -r -f "$here/summary.jq"; }

bench() {
	pin 16-31 4
	taskset -c 0-15 "$programs/meterlab" bench --binary "$scratch/node" --seed "$seed" --timeout 5s --json "$@" "${more[@]}" | sum_up
}

tenth() {
	bench --nodes 6 --meters 4000000 --fleet-history 5m --long-meters 8 --past-feeders 8 --past-hours 1 --workers 24 --settle 10s \
		--rate 2000 --write-via line --collectors scattered --batch 5000 --warmup 8s "$@"
}

ops() { "$programs/meterlab" ops --binary "$programs/meterline" --seed "$seed" --load 0 "$@" "${more[@]}"; }

# ages runs a new cluster and two old ones side by side, each on five cores with its driver.
ages() {
	local first=0 years work
	for years in 0 1 5; do
		for work in "idle feeder-5m" district; do
			(
				taskset -pc "$first-$((first + 4))" $BASHPID >/dev/null
				ops $work --years $years --via client --workers 8 --settle 40s --duration 4s | sed -n "2,\$s/^/$years years: /p"
			) &
			first=$((first + 5))
			sleep 1
		done
	done
	wait
}

# slow_disk runs two clusters of 20 nodes side by side. Once they are loaded, strace attaches to one node of each, and in one cluster delays its syncs.
slow_disk() {
	local first=0 ms
	for ms in 0 700; do
		cat >"$scratch/node$ms" <<-END
			#!/bin/sh
			case "\$*" in */node7\ *) (sleep 12 && exec strace -fqq -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=${ms}001 -p \$\$) & esac
			GOMAXPROCS=1 exec "$programs/meterline" "\$@"
		END
		chmod +x "$scratch/node$ms"
		taskset -c "$first-$((first + 15))" "$programs/meterlab" bench --binary "$scratch/node$ms" --seed "$seed" --nodes 20 --meters 200000 --fleet-history 5m --split-bytes 256KiB \
			--long-meters 0 --past-feeders 0 --mix feeder-5m --follow=false --rates 200,200,200,200 --settle 4s --warmup 2s --duration 32s --json "${more[@]}" | sum_up | sed "s/^/$ms ms: /" &
		first=16
	done
	wait
}

# analyst needs $PEER, which is VictoriaMetrics, and a Python with duckdb and pyarrow.
analyst() {
	local port=${PORT:-8420} peer own
	"$programs/meterline" up --dir "$scratch/own" --port "$port" >"$scratch/log" 2>&1 &
	own=$!
	GOGC=400 "$PEER" -storageDataPath="$scratch/peer" -httpListenAddr="127.0.0.1:$((port + 8))" -retentionPeriod=11y -search.disableCache 2>/dev/null &
	peer=$!
	timeout 60 sh -c "until grep -q ^ready $scratch/log; do sleep 0.2; done" &&
		go run -C "$here/../fleet-jobs" . -addr "127.0.0.1:$port" -peer "http://127.0.0.1:$((port + 8))" -seed "$seed" "${more[@]}" && sleep 20 &&
		python3 "$here/../fleet-jobs/compare.py" "http://127.0.0.1:$((port - 1))" "http://127.0.0.1:$((port + 8))" "$scratch/day.parquet" $peer \
			$(awk '/^(node|gateway) / {print $4}' "$scratch/log")
	local status=$?
	kill $own $peer
	wait
	return $status
}

# month needs a Python with duckdb. Its data has no seed.
month() {
	local port=${PORT:-8420} own
	local jobs=(python3 "$here/utility-jobs.py" "127.0.0.1:$((port - 1))" "$scratch/parquet" --ways natural "${more[@]}")
	"$programs/meterline" up --dir "$scratch/own" --port "$port" >"$scratch/log" 2>&1 &
	own=$!
	timeout 60 sh -c "until grep -q ^ready $scratch/log; do sleep 0.2; done" && "${jobs[@]}" --load && sleep 40 && "${jobs[@]}"
	local status=$?
	kill $own
	wait
	return $status
}

case $job in
ages | analyst | month) $job ;;
slow-disk) slow_disk ;;
calm) tenth --mix daily --duration 15s ;;
outage) tenth --mix outage --duration 16s --burst-at 1s --check-share 0.1 --final-check=false ;;
switch) tenth --mix switch --meters 400000 --rate 500 --duration 21s --burst-at 1s --check-share 0.1 --final-check=false ;;
whole-district) "$here/../burst/run.sh" "$programs" --seed "$seed" --settle 3s --warmup 2s --duration 21s --burst-at 1s --json "${more[@]}" | sum_up ;;
pause) bench --rate 500 --collectors none --settle 3s --warmup 2s --duration 8s --fault pause --fault-at 3s --fault-for 4s ;;
many-ranges) ops writes --via line --batch 5000 --nodes 16 --meters 4000000 --split-bytes 2MiB --rate 800 --settle 20s --duration 4s --rounds 2 ;;
write-wait) ops district --via line --rate 500 --settle 10s --duration 4s --rounds 2 ;;
writes) ops writes --via line,line-no-feeder --batch 1000,10000 --settle 10s --duration 3s ;;
raw) ops meter-1h meter-90d feeder-1h --via client,arrow,csv,json --settle 8s --duration 1500ms ;;
reduced) ops summary-90d feeder-total feeder-increase meter-latest feeder-latest --via client,json --settle 8s --duration 1500ms ;;
headline) "$programs/meterlab" bench --binary "$programs/meterline" --seed "$seed" --meters 30000 --settle 10s --mix headline --rate 50 --collectors none \
	--warmup 1s --duration 6s "${more[@]}" ;;
import) ops import ;;
*) echo "there is no job $job" >&2 && exit 2 ;;
esac
