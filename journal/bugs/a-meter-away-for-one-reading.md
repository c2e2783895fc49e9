# A meter that was away for one reading counted on both feeders

**Found by** the model that mended [switched meters](a-switched-meter-counted-on-both-feeders.md), as what that fix left.

**How it showed.** A meter of 10 kW, with a declared interval of 15 minutes, had one reading on feeder 2. Both feeders had 10 for that quarter hour, with `estimated` 0.

**Cause.** Its own feeder holds over one missed reading, and has the same bytes in both cases. With no declared interval the other feeder already gave such a reading a minute, and marked it.

| option | result |
|---|---|
| Mark every reading that stands alone, with no look-up | Built. It marked sound meters that report on change, in all 25 seeds of `TestADeclaredIntervalSetsTheHoldOfALoad`. |
| Have its own feeder look up each meter that misses a reading | Not built. With 0.7% of readings missed, a third of the meters miss one in ten minutes. Every total would need the directory, as an increase does. |
| **Have the other feeder look up the readings that stand alone** | Chosen. Regular meters have almost none. |

**Fix.** From version 7 on, a total with a declared interval that does not merge all feeders asks keepers for such readings, beside its first search. It looks their meters up, and probes the other feeders around each.
If one of those holds over the reading, a unique id's adds nothing and is estimated, so the feeders add up to the meter. An undeclared id's may be a namesake's, so it counts and is estimated. If the directory or that feeder is down, the total goes on and marks it.

So the meter's own feeder keeps the interval, unmarked, as an increase keeps a step with one misfiled reading. If the meter was truly away, that figure is high by one reading's load. Only the second option could tell.

**Wrong guesses.** The probes asked for all times, which pins do not cover. And a stray was in `count` only in long windows, where a short cut had begun its share. The random test of windows showed both.

**Tests.** `TestAMeterThatIsAwayForOneReadingCountsOnceOrIsMarked` was the known bug. `TestStraysAreTheSameInEveryWindow`, and the two on a reading that stands alone, hold the other side.

The rule was [widened later](a-load-that-flapped-counted-on-both-feeders.md).

**Cost.** One more scan for such a total, and with lone readings a look-up and probes. See [the times](../cost-of-settling-doubts.md). Totals with no declared interval make no more calls.
