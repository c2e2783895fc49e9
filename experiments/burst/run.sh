#!/bin/bash
# One of sixteen drivers' share of the outage, with all 800,000 stricken meters, on a machine of 32 cores.
# Usage: run.sh FOLDER [flags of meterlab bench]. The folder has the two programs. See journal/burst.md.
programs=$(realpath "$1"); shift
printf '#!/bin/sh\nGOMAXPROCS=4 exec taskset -c 8-31 "%s" "$@"\n' "$programs/meterline" > "$programs/pinned"
chmod +x "$programs/pinned"
exec taskset -c "${DRIVER_CORES:-0-7}" "$programs/meterlab" bench --binary "$programs/pinned" --nodes 8 --workers 24 \
	--meters 1340000 --stricken 60 --fleet-history 5m --long-meters 8 --past-feeders 20 --past-hours 1 --seed 407 \
	--mix outage --rate 1250 --check-share 0.02 --timeout 5s --final-check=false "$@"
