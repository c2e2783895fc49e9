#!/usr/bin/env bash
# Checks relay.pml whole under each rule of ids, and then with each of its rules left out. It needs Spin and a C compiler.
# usage: check-relay.sh [whole | broken | NAME]    A name also prints its counterexample. JOBS is how many run at once.
set -euo pipefail
model=$(realpath "$(dirname "$0")/relay.pml")

# Each must break an assertion, under the ids beside it.
broken="CHANGES_VALUE apart
COMPARES_ONLY apart
EQUAL_IS_UNLOGGED apart
GIVES_WAY_TO_ADD apart
SAVES_UNLISTED apart
VOUCHES_FOR_FAMILIAR unique
NO_FENCE apart
RAISES_FIRST apart
ANY_FENCE_OPENS apart
GATHERER_RENEWS apart
SPLIT_OPENS apart
NEW_LEADER_SPARES apart
NO_DIRECTORY_FENCE apart
LOOKS_FIRST apart
ONLY_GATHERERS_CARRY apart
TURN_LEAVES_OPEN unique
SHUT_OUT_LEAVES_OPEN apart
NEWCOMER_LEAVES_OPEN apart
ADDS_OUT_OF_TURN unique
ADDS_WITH_DEBT unique
ADDS_IN_RESTORE apart
CORRECTS_IN_DOUBT apart
RENEWS_IN_DOUBT apart
PLAIN_WHEN_SENT_BACK apart
OVERLOOKS_REMOVAL apart
NEW_LEADER_TRACES apart
TRACES_NO_WRITE apart
AGAIN_IS_UNSAVED apart"
whole=$(printf 'WHOLE %s\n' apart unique emptyA emptyB)

check() {
	local name=$1 ids=$2 want=1 search=-DBFS dir
	if [ "$name" = WHOLE ]; then want=0 search=-DNOREDUCE; fi
	dir=$(mktemp -d) && cd "$dir" && cp "$model" . || return
	spin -a "-D$name" "-DIDS=$ids" relay.pml && gcc -w -O2 -DSAFETY -DMEMLIM=16000 $search -o pan pan.c && ./pan -w26 -m2000000 -n >out || true
	local verdict=FAILED
	if grep -q "errors: $want" out && ! grep -Eq 'too small|MEMLIM|out of memory|invalid end state \(' out; then verdict=ok; fi
	printf '%-6s %-21s %-7s %10s states  %s\n' $verdict "$name" "$ids" "$(awk '/states, stored/ {print $1}' out)" "$(sed -n 's/^pan:1: \(.*\) (at.*/\1/p' out)"
	if [ -n "${TRAIL:-}" ]; then spin -t -p "-D$name" "-DIDS=$ids" relay.pml; fi
	rm -rf "$dir"
	[ $verdict = ok ]
}
export -f check
export model

case ${1:-all} in
all) cases=$whole$'\n'$broken ;;
whole) cases=$whole ;;
broken) cases=$broken ;;
*) cases=$(grep "^$1 " <<<"$broken") && export TRAIL=1 ;;
esac
xargs -P "${JOBS:-4}" -L 1 bash -c 'check "$@"' _ <<<"$cases"
