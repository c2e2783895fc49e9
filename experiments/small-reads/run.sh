#!/bin/bash
# Measures small reads and registration on a quiet machine of 32 cores: the store on eight, the driver on the rest.
# Usage: [SKIP=--skip-directory] run.sh PROGRAMS SEED [PEER]. PROGRAMS holds meterline, meterlab, registering, floor and client.test.
bin=$(realpath "$1") seed=$2 peer=$3 dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
wrap() { printf '#!/bin/sh\n%s exec taskset -c 0-7 %s "$@"\n' "$2" "$3" > "$dir/$1"; chmod +x "$dir/$1"; }
wrap node GOMAXPROCS=2 "$bin/meterline"
wrap peer "" "$peer"
bench() { taskset -c 8-31 "$bin/meterlab" bench --meters 30000 --settle 5s --seed "$seed" --final-check=false "$@" 2>&1; }
rows() { grep -E "^$1" | tr -s ' ' | sed -n "$2"; }
hour="--long-meters 2 --long-days 2 --saturate --mix meter-1h --duration 4s --warmup 2s --check-share 0.1 --collectors none"

for loops in 64 512; do echo "hour, $loops loops:" $(bench --binary "$dir/node" --follow=false $SKIP $hour --workers $loops | rows meter-1h '1p;$p'); done
if [ -n "$peer" ]; then
  for loops in 64 512; do echo "peer, $loops loops:" $(bench --peer "$dir/peer" $hour --workers $loops | rows meter-1h '1p;$p'); done
  bench --binary "$dir/node" --follow=false --mix headline --rate 50 --collectors none --duration 6s --warmup 1s | rows 'calm +(meter|feeder)' p
  taskset -c 8-31 "$bin/floor" -wrap 'taskset -c 0-7' | tr -s ' '
fi
(cd client && "$bin/client.test" -test.run '^$' -test.bench 'Query/feeder-5-minutes(-no-network)?$' -test.cpu 2) | grep ns/op | awk '{print $1, $3}'

addrs=$(seq -s, -f 127.0.0.1:%g 28100 28104) nodes=()
for i in 0 1 2 3 4; do "$dir/node" node --dir "$dir/n$i" --listen "127.0.0.1:2810$i" --join "$addrs" 2>/dev/null & nodes+=($!); done
"$bin/meterline" init $SKIP --addr "$addrs" --timeout 30s >/dev/null 2>&1
taskset -c 8-31 "$bin/registering" -addr "$addrs" -meters 4000000 -moved 33 -workers 32
for node in "${nodes[@]}"; do awk '{print $14+$15}' "/proc/$node/stat"; done | awk '{ticks += $1} END {print ticks/100, "server CPU-seconds"}'
kill -9 "${nodes[@]}"
wait 2>/dev/null
