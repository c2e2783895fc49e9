#!/bin/bash
# Runs a job of run.sh with the next seed of a list, so that two builds which take turns meet the same seeds.
# Usage: in-turn.sh PROGRAMS JOB SEED...
programs=$1 job=$2 seeds=("${@:3}")
echo >>"$programs/$job.runs"
seed=${seeds[($(wc -l <"$programs/$job.runs") - 1) % ${#seeds[@]}]}
echo "seed $seed"
exec "$(dirname "$0")/run.sh" "$programs" "$job" "$seed"
