#!/bin/bash
# build.sh OUT DESIGN... builds meterline and meterlab into OUT/DESIGN, from the module in the
# working directory, which must be a checkout of the commit that the patches name.
# A design is "shipped", or names of patches joined by "+".
set -eu
out=$1 patches=$(realpath "$(dirname "$0")")
shift
for design; do
	copy=$(mktemp -d)
	cp -r go.mod go.sum client cmd internal "$copy"
	for name in ${design//+/ }; do
		[ "$name" = shipped ] || patch -s -d "$copy" -p1 <"$patches/$name.patch"
	done
	mkdir -p "$out/$design"
	go build -C "$copy" -trimpath -o "$(realpath "$out/$design")" ./cmd/...
	rm -r "$copy"
done
