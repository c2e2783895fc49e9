#!/bin/bash
# Runs the jobs of run.sh that have a peer, on three sets of cores at once, and prints them in short.
# A figure is the servers' CPU, in ms a query or µs a point. The peer's follows ours, after a slash.
# Usage: beside-peer.sh PROGRAMS VICTORIA-METRICS SEED [more flags]
set -o pipefail
here=$(dirname "$0") programs=$1 peer=$2 seed=$3 more=("${@:4}")
read -ra cores <<<"${CORES:-0-9 10-19 20-29}"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

job() {
	taskset -c "${cores[$1]}" "$here/run.sh" "$programs" "$2" "$seed" "${@:3}" "${more[@]}" 2>"$scratch/errors$1" ||
		echo "$2 failed: $(tail -n 1 "$scratch/errors$1" | cut -c -200)" >>"$scratch/failures"
}

ops() {
	job "$@" --peer "$peer" | awk 'NR > 1 {
		if ($1 != last) printf "%s%s:", last ? "\n" : "", $1
		printf "%s%s", $3 != "peer" ? " " $2 " " : $2 == via ? "/" : " " $2 " /", $6 == "-" ? $5 : $6
		if ($4 == "once") printf " in %s ms", $8
		if ($11) printf " (%d failed)", $11
		last = $1; via = $2
	} END { print "" }'
}

headline() {
	job "$@" | awk '$2 ~ /^(meter|feeder)-/ { printf "%s %s/%s ms, ", $2, $6, $7 } /^bytes a point/ { printf "%s and %s bytes a point", $6, $11 } END { print "" }'
}

{ ops 0 raw --check-share 1 && ops 0 import; } >"$scratch/out0" &
{ ops 1 reduced && headline 1 headline && headline 1 headline --peer "$peer" | sed 's/^/peer: /'; } >"$scratch/out1" &
ops 2 writes >"$scratch/out2" &
wait
cat "$scratch"/out?
[ ! -e "$scratch/failures" ] || { cat "$scratch/failures" && exit 1; }
