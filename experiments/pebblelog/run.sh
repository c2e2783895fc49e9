#!/bin/sh
# Prints the comparison in journal/log.md. Each run has a process of its own.
set -eu
cd "$(dirname "$0")"
binary=$(mktemp)
trap 'rm -f "$binary"' EXIT
CGO_ENABLED=0 go build -o "$binary" .
"$binary" -header
for workload in quiet tiny busy bulk; do
	for engine in wal wal-nopad pebble pebble-tuned; do
		GOMAXPROCS=4 "$binary" -workload $workload -engine $engine
	done
done
