#!/bin/bash
# Runs six floods side by side on 32 cores, and prints a line for each. It needs Linux, and see journal/flood-roofline.md.
# Usage: floods.sh METERLINE METERLAB [FLAG...]
set -u
meterline=$1 meterlab=$2 dir=$(mktemp -d)
shift 2
trap 'rm -r "$dir"' EXIT
flood() {
	taskset -c "$2" "$meterlab" overload flood --binary "$meterline" --port $((20000 + 10 * ${2%-*})) --via http --nodes 5 --retries 0 "${@:3}" 2>&1 | awk -v name="$1" '
		/closed loops get/ { line = name " " $(NF-2) "/s" }
		/times .* p50/ { line = line " | " $1 "x p50=" int($9) }
		/second half/ { line = line " late=" $7 " conn=" $NF "," $11 }
		/by the driver/ { line = line " off=" $8 }
		/: served/ { line = line " served=" $5 }
		/normal after/ { line = line " normal=" $9 }
		/ other writes failed  / { line = line " | failed=" $5 }
		/leaders lost/ { line = line " lost=" $8 $9 }
		/other writes failed with/ { why = why " [" $(NF-1) " " $NF "]" }
		/every answer was right/ { right = 1 }
		END { print line why (right ? "" : " UNCHECKED: " substr($0, 1, 80)) }' >"$dir/$1" &
}
reads="--load reads --beside 20"
flood nodes 0-4 $reads "$@"
flood nodes-tls 5-9 $reads --tls "$@"
flood gate 10-16 $reads --gateways 1 "$@"
flood gate-tls 17-23 $reads --gateways 1 --tls "$@"
flood lines 24-27 --load writes "$@"
flood lines-tls 28-31 --load writes --scattered --tls "$@"
wait
cat "$dir"/*
