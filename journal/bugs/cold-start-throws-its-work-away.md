# A cold start threw its work away

**Found by** a run on 350 servers, and brought to one machine by a model testing service, at a8378ce3.

**How it showed.** Twenty nodes got 1.5 million new meters in 300 scattered batches. Eight at a time, all were saved. All at once, almost none was after the first 5 s.

**Cause.** Gatherers let in far more writes than could end in time. Late waves gave their points back, so each sender called every range itself. Writes that had waited for a ticket began just before their end. None kept its work.

**Fix** (`caller/route/influx.go`). A late registration of many meters shows an influx. During one, a gatherer gives no new tickets while such a wave is late, and waves keep their points. A write that was refused does not begin with under 1.5 s left.

Each row is one run on four cores, of a trial build.

| 300 batches | saved | seconds | points stored for each one acknowledged |
|---|---|---|---|
| Eight at a time | 300 | 24 | 2.0 |
| All at once | 164 | stopped at 49 | 8.3 |
| Waves keep their points, and late ones stop tickets | 300 | 42 | 3.6 |
| And no write begins late | 300 | 34 | 2.8 |
| And at most eight offers at a gatherer | 300 | 34 | 2.3 |

**Rejected.** That last bound, since no one number suits every cluster. Taking any late wave for an influx: with the directory stuck, that refused writes of known meters.

**What it costs.** During an influx, scattered writes of known meters wait with the rest, and some are refused.

**What remains.** Little is saved for about 10 s, while the first ranges split and move. A repeat still registers its meters again.
Clusters with couriers or the longest beat are unchanged, since their registrations wait on purpose, and no run of that size could be made. So are cold gatherers.

**Tests.** The stories in `internal/lab/sim/influx_test.go`, with two planted bugs.
