# Cuts a report of `meterlab bench --json` down to a few lines.
def ms: if . == null then "endless" else . * 10 | round / 10 end;
def on_time: map(select(.misses and (.kind | test("meter|feeder"))))
  | if . == [] then "?" else 10000 * (1 - (map(.misses.loose) | add) / (map(.waits.count) | add)) | floor / 100 end;

. as $report
| (.periods | to_entries[] | select(.value.seconds > 1) | .key as $i | .value
  | "\(.name): \($report.figures.periods[$i].server_cores | ms) cores, driver \(.driver_cores // 0 | ms), \(.kinds | on_time)% on time, \(.kinds | map(.unchecked) | add) unchecked; p50/p99/max",
    (.kinds[] | " \(.kind) \(.waits | "\(.p50_ms | ms)/\(.p99_ms | ms)/\(.max_ms | ms)" + if .endless > 0 then " failed \(.endless)/\(.count)" else "" end)")),
  "last 10 s: \(.timeline // [] | (map(.second) | max) as $last | map(select(.second > $last - 10)) | on_time)% on time",
  "wrong \(.wrong), read back \(.final_check.points) of \(.points_written), \(.storage.ranges) ranges, driver \(.driver.lateness.p99_ms | ms) ms late and \(.driver.busy * 100 | round)% busy"
    + if .void == "" then "" else ", VOID" end
