# Fast clocks cut overdue holds

**Found by** the independent run `clocks-ahead` at 876cb565, which **failed**: `wrong-total`, 25 times in 17 answers. A model that wrote neither the product nor the checker traced it.

**How it showed.** Rows of the last half minute had fewer meters than the checker allowed. 24 were estimated, and **one was not**.

**Cause.** The present is the median of the nodes' clocks, and in that run every node's is ahead. [Since version 7](a-switched-meter-counted-on-both-feeders.md) a hold is cut to one interval once the present has reached its limit.
So a reading whose next was only overdue was taken for a meter's last. The product doubts a present that may be early, and never one that may be late.

## The 25 rows

The record has no clocks. We drew them again from the seed, which agrees with one node's log, to a few seconds, until a node left at 135 s. Nor does it have the present that each query took.
So we judged each answer again with 22 leads, up to 29 days. **Each fits the checker's bounds in all its rows from some lead on,** and the clocks that are known were further ahead than that.

| answers | at | asked through | wrong rows | the median clock was ahead by | fits from a lead of |
|---|---|---|---|---|---|
| 198 | 4 s | Go | 1 | 9 minutes | 3 s |
| 4878, 5123 | 63 s, 66 s | Go, a node | 2, 2 | 9 minutes | 20 s, 15 s |
| 5643, 5651, 5946 | 72 to 76 s | Go | 1 each | 9 minutes, then 11.6 years | 20 s, 0.5 s, 20 s |
| 5798 | 74 s | A node | 3 | 11.6 years | 10 s |
| 7265, 7537, 8606, 9714 | 93 to 123 s | Go | 1 each | 5 minutes to 26 days | 5 s, 20 s, 10 s, 20 s |
| 9980, 10509 | 126 s, 133 s | A node, Go | 2, 3 | 5 minutes | 20 s |
| 11346, 12389, 12899, 14542 | 143 to 183 s | Nodes | 2, 1, 1, 1 | Not known | 20 s, 5 s, 20 s, 5 s |

**The unmarked row** is in 5798, and has 63 meters of 64. The other reported every 5 s, and its limit was 0.9 s after the true present. It sent nothing in the next 27 s, so right clocks would have given the same figure a second later, as an estimate.
By the code, the mark was lost because a silence of over eight days marks nothing, and this one seemed to have lasted 11 years. 0.6.0 has that rule too. No mark on the other rows is for the clocks: with no declared interval, silences are estimated anyway.

## Who is wrong

**The product.** Its figures follow [the exact rules](../../docs/internals/figures.md#totals). But the [assumptions](../../docs/reference/promises.md#assumptions) let a total end early with no mark only if the caller's clock is wrong too.
We took two meters of 10 kW with a declared interval, of which one has missed a reading, a caller whose clock is right, and a bucket that has ended:

| | load | estimated |
|---|---|---|
| Right clocks | 20 | 1 |
| Nodes an hour ahead, 0.6.0 | 20 | 0 |
| Nodes an hour ahead, 994bae3e | **10** | **0** |

**The checker too.** `presentOf` in `lapses.go` takes the true time for the present, unless the run is `all-clocks`. So it demands the true present's figure of a right caller among fast nodes, as `two-clocks` does of a slow caller among right ones.
Those get the same messages, so only a mark can be owed. And in 12 rows, the unmarked one among them, the caller was a node, so that no clock was right.

[Another rule](../../experiments/adapted-checks/later-present.patch) is for this run alone: one later present must explain the whole answer, and a row that needs it must be estimated unless a node asked.
It passes the saved record. With those answers' marks removed it fails all 13 rows of Go callers, and with their sums or counts changed it excuses none. It allows more than the old rule, has not been adopted or reviewed, and **the run stands as failed**.
The run declares no interval, so that rule would catch the product only when the clocks are over eight days ahead.

## Options

| option | |
|---|---|
| Take the earlier of the caller's clock and the nodes' | One slow caller would get short totals from a sound cluster. |
| Cut no hold while they differ | A switched meter would count twice again, unmarked. |
| Mark every row of the last 36 hours while they differ | That marks sound meters for any slow caller. |
| Send the caller's time, and mark what is cut from holds that have not run out by it | It is exact, but adds a field to version 7 after the last checks. |

The last is built, as [a patch](../../experiments/fast-clocks/mark-cut-holds.patch). Its test fails without it, but it has met neither the whole suite, a fault run nor a tester, so it was not applied. With it a bucket with no other meter still has no row, and clocks that are eight days ahead still give no mark.

**Open.** `TestKnownBugFastClocksCutAnOverdueHoldUnmarked`.
