# One run of `meterlab bench --json` in a few lines, with a column for each period.
def row(name; values): "\(name): \([values | . * 10 | round / 10] | join(" "))";
(.settings[] | select(test("outage-meter")) | ltrimstr("  ")),
"first keepers: \(.rate_alone // 0); wrong: \(.wrong); late at p99: \(.driver.lateness.p99_ms) ms",
row("offered, k/s"; .figures.service[].offered / 1000),
row("served, k/s"; .figures.service[].served / 1000),
row("of them feeders, k/s"; .periods[] | ([.kinds[] | select(.kind | test("feeder")) | .waits.count - .waits.endless] | add) / .seconds / 1000),
row("p99, ms"; .figures.service[].served_p99_ms),
row("p99 to a refusal, ms"; .figures.service[].failure_p99_ms // 0),
row("slowest write, ms"; .figures.service[].slowest_write_ms // -1),
row("server cores"; .figures.periods[].server_cores),
row("driver cores"; .periods[].driver_cores),
"ranges, keepers: \([.events[]?.what | [scan("[0-9]+")] | join(",")] | join(" "))"
