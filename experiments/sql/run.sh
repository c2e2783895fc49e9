#!/bin/bash
# Starts five nodes and a gateway, loads them unless the folder has data, and passes its other arguments to main.go.
# Usage: run.sh FOLDER CORES [ways] [FLAGS]. Each process gets CORES cores of its own, so seven times that many are needed.
# With 0, they all share this shell's.
set -eu
cd "$(dirname "$0")/../.."
dir=$1 cores=$2 port=${PORT:-8420}
shift 2
[ -d "$dir/data" ] || fresh=1
mkdir -p "$dir"
: >"$dir/up.log"
go build -o "$dir/" ./cmd/meterline ./cmd/meterlab
go build -C experiments/sql -o "$dir/sql"
[ "$cores" = 0 ] || export GOMAXPROCS=$cores
"$dir/meterline" up --dir "$dir/data" --port "$port" >"$dir/up.log" 2>&1 &
trap 'kill $!; wait' EXIT
until grep -q '^ready' "$dir/up.log"; do sleep 0.2; done
if [ "${fresh:-}" ]; then
  env -u GOMAXPROCS "$dir/meterlab" bench --addr "127.0.0.1:$port" --meters 20000 --channels 3 --fleet-history 6h --long-meters 1 --long-days 1 \
    --past-feeders 1 --settle 10s --duration 1s --warmup 1s --max-lateness 1s --final-check=false | grep '^history'
fi
pids=$(awk '/^(node|gateway) / {print $4}' "$dir/up.log" | tac | xargs) first=0
for pid in $pids $$; do
  [ "$cores" = 0 ] || taskset -apc "$first-$((first + cores - 1))" "$pid" >/dev/null
  first=$((first + cores))
done
if [ "${1:-}" = ways ]; then set -- -pids "$pids" "${@:2}"; fi
"$dir/sql" -addr "127.0.0.1:$((port - 1))" "$@"
