# The console showed outages as healthy

**Found by** a model testing the console in Chromium.

**How it showed.** Wide windows hid blackouts, and moved meters passed for dark ones. The outage page said "0 silent meters" of an unknown feeder, and listed all slow meters. A range that a loss had marked was "healthy".
A partial answer kept the last window's heading, and shut an open reason. Vast values overlapped and had no axis, and a feeder's NaN got no word.

**Cause.** Warnings went by counts of buckets. A range's report lacked its mark. The heading was written only beside a chart.

**Fix.** [Outages in the console](../console-outages.md) has the main one. The heading follows the window, `fill` keeps details open, and the chart divides vast values by a power of ten.

**Tests.** Those of `internal/app/console/darkness_test.go`, and `TestBrowserMarksWhatAnAcceptedLossMayHaveTaken`.
