# A meter's first write, given up, undid a correction or crossed a delete

**Found by** a model testing the core.

**How it showed.** A meter's first write under a feeder was held up in the network and cancelled. A correction with no feeder, or `delete --meter`, then succeeded, and the meter's next reading came under that feeder.
When the held call arrived, it replaced the correction, or showed after the delete, in 5 runs of 5.

**Cause.** Both acts shut out earlier writes only under the feeders that the directory lists, as if points never travelled before their entry. But a piece's first attempt does.
The leader let it in if the store held the meter when it arrived, though that was not so when it was sent.

**Fix.** A leader notes the (feeder, meter) pairs of each piece that has registered, in the table of recent writes. A piece that has not is turned back if one of its pairs was noted beyond the entry that its sender had seen, or may have been forgotten.
One that has been turned back had all its entries by then, and is let through, so new meters starve no write. This covers the empty feeder, and pairs that a restore brings, since all take this path.

One mark for the whole range would have been simpler, but would cost every steady writer a round trip after each new meter.

**Tests.** `TestAMetersAbandonedFirstWriteCrossesNoDeleteByMeter` and `TestNewMetersHoldUpNoWriteOfOthers`, in the simulator. Its runs with `--erase` now delete such meters too, and 27 seeds of 500 fail without the fix.
