#!/bin/bash
# run.sh DIR FLAGS... runs `meterlab bench --pin FLAGS` with the programs in DIR, and sums it up.
# The report stays in DIR/run.json. Nodes built with slow.patch slow down once the history is loaded.
set -u
dir=$1
shift
export SLOWDOWN=$dir/slow
rm -f "$SLOWDOWN" && : >"$dir/run.log"
"$dir/meterlab" bench --binary "$dir/meterline" --pin --json "$@" >"$dir/run.json" 2>"$dir/run.log" &
until grep -q 'running for' "$dir/run.log" || ! kill -0 $!; do sleep 0.1; done
touch "$SLOWDOWN"
wait
jq -rf "$(dirname "$0")/summary.jq" "$dir/run.json" || tail -3 "$dir/run.log"
grep -E '^(VOID|WRONG|final check)' "$dir/run.log" || true
