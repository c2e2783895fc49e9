#!/bin/bash
# run.sh DIR FACTOR FLAGS... runs `meterlab bench --pin FLAGS` with the programs in DIR, and sums it up.
# Nodes built with slow.patch become FACTOR times slower once the history is loaded.
set -u
dir=$1 factor=$2 tmp=$(mktemp -d)
shift 2
export SLOWDOWN=$tmp/factor
"$dir/meterlab" bench --binary "$dir/meterline" --pin --json "$@" >"$tmp/json" 2>"$tmp/log" &
until grep -q 'running for' "$tmp/log" || ! kill -0 $!; do sleep 0.1; done
echo "$factor" >"$SLOWDOWN"
wait
jq -rf "$(dirname "$0")/summary.jq" "$tmp/json" || tail -3 "$tmp/log"
grep -E '^(VOID|WRONG|final check)' "$tmp/log"
rm -r "$tmp"
