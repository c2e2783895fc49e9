#!/bin/bash
# Asks for totals and an overflowing sum at each stage of the upgrade from a8378ce3 to e91e0900, with the commands and gateways of both programs.
# Usage: totals.sh EARLIER_PROGRAM LATER_PROGRAM FIRST_PORT
set -u
declare -A program=([earlier]=$1 [later]=$2) pid
port=$3 dir=$(mktemp -d) status=0
trap 'kill -9 "${pid[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
addr() { echo "127.0.0.1:$((port + $1))"; }
export METERLINE_ADDR=$(addr 1)

stop() { kill -9 "${pid[$1]}"; wait "${pid[$1]}" 2>/dev/null; unset "pid[$1]"; }
ready() { for _ in $(seq 300); do curl -sf -o /dev/null "$(addr "$1")/ready" && return; sleep 0.2; done; exit 2; }
node() { "${program[$2]}" node --dir "$dir/$1" --listen "$(addr "$1")" --join "$(addr 1),$(addr 2),$(addr 3)" 2>>"$dir/log" & pid[$1]=$!; }
replace() { for n in "${@:2}"; do stop "$n"; node "$n" "$1"; ready "$n"; done; }
expect() { if [[ $2 =~ $3 ]]; then echo "ok    $1"; else echo "WRONG $1: $2"; status=1; fi; }
figures() { tail -n +2 | cut -d, -f8,12 | xargs; }

# ask takes a stage, the askers, and patterns for the total's sums and marks and for the overflow.
ask() {
	for asker in $2; do
		"${program[$asker]}" gateway --listen "$(addr 6)" 2>>"$dir/log" & pid[6]=$!
		ready 6
		expect "$1, $asker command" "$("${program[$asker]}" query --feeder 1 --every 1h --total --format csv 2>&1 | figures)" "$3"
		expect "$1, $asker gateway" "$(curl -s "$(addr 6)/v1/summary?feeder=1&every=1h&total=true&format=csv" | figures)" "$3"
		expect "$1, $asker SQL" "$("${program[$asker]}" sql "select sum(value) from readings where feeder = '2'" --format csv 2>&1)" "$4"
		stop 6
	done
}

for n in 1 2 3 4 5; do node $n earlier; done
sleep 2
"$1" init --timeout 60s >/dev/null || exit 2
{
	echo feeder,meter,time,kw
	for hour in 00 05; do for minute in 00 10 20; do echo "1,1,2026-01-01T$hour:$minute:00Z,4"; done; done
	for minute in 00 10; do echo "2,2,2026-01-01T00:$minute:00Z,1e308"; done
} | "$1" import - >/dev/null 2>&1 || exit 2

unmarked='^3,0 3,[01]$'
ask "no node upgraded" "earlier later" "$unmarked" Inf
replace later 1 2 3
ask "three upgraded" "earlier later" "$unmarked" Inf
replace later 4 5
ask "all upgraded" "earlier later" "$unmarked" Inf
"$2" upgrade finish --ignore-clients >/dev/null || exit 2
ask "finished" later '^3,1 3,[01]$' "out of range"
exit $status
