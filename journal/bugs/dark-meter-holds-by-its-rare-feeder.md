# A dark meter held by its rare feeder's interval

**Found by** a model testing the core.

**How it showed.** With undeclared ids, an hourly meter had a feeder only at midnight, and went dark after such a reading. Totals had its load for 60 more hours, with `estimated` 0.

**Cause.** A reading with a feeder takes its interval from that feeder's readings, which were daily.

**Fix.** The figure stays, since a daily series may go on. But it is estimated from where the interval of all the id's readings would end the hold.

**Test.** `TestAHoldThatOutlastsReadingsWithNoFeederIsEstimated`, which failed before.
