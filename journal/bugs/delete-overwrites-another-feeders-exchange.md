# A delete overwrote another feeder's exchange

**Found by** a model testing [an earlier fix](delete-takes-an-exchange-that-comes-meanwhile.md), which caused it. It was never released.

**How it showed.** Feeders 10 and 20 had different readings for one exchange. A delete of feeder 10 left none on feeder 20, and the day gave an estimated 117 kWh for 9.

**Cause.** A delete writes again each copy that it counts on. It wrote what all the copies declared together, which has no final reading if they differ.
While fixing that we found a second way to the same loss: a delete that began or ended a nanosecond after the exchange read only one of its two points, and wrote that half over the whole.

**Fix.** A feeder's own copy is written as it is, and a delete always reads both points.

**Test.** `TestADeleteLeavesAnotherFeedersExchangeAsItIs`, whose three cases were seen to fail without it.
