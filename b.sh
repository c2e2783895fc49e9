#!/bin/bash
# one client as in the fleet: 53 stricken feeders, 1,000 queries a second
cd /tmp/import; TMPDIR=/tmp/import GOMAXPROCS=1 taskset -c 23-25 ${BIN:-bin}/meterlab --pprof 26001 bench --binary ${BIN:-bin}/meterline --meters 160000 --stricken 50 --fleet-history 5m --long-meters 8 --past-feeders 4 --past-hours 1 --mix outage --rate 100 --check-share 0.1 --warmup 3s --duration 25s --burst-at 5s --final-check=false --max-lateness 5s --split-bytes 4MiB "$@"
