# The increase at the edge of a long outage was short, and sure

**Found by** a model testing figures.

**How it showed.** A meter that uses 24 a day fell silent at noon for 40 days. That day, asked for alone, had a sure 12. In a window that reached the meter's return it had 24. Sure months did not add up to their year.

**Cause.** Readings are sought for four days outside the window. Within those, the meter looked like one that had been taken out.

**Fix.** The client first finds the series that begin or end in the window, and seeks a finite reading of each beyond the margins, on every feeder that the query follows it to (`client/outages.go`).
The register of one that has any puts its first or last bucket in doubt, unless the rules for a stay give the margin to another feeder. Readings with no feeder are in doubt inside such a step of a named feeder.

**Cost.** One more scan of the window and its margins, and up to four of each side for series that begin or end in it. A total of `all` then needs the directory. A scan's digest has one more field.

**What remains.** The step is marked, not added: months that are in doubt still sum to less than their year. A meter whose first reading after an outage is written between the search and the scan was not marked in that one answer. It [now is](../estimates.md#between-an-increases-passes).

**Test.** `TestADayAtTheEdgeOfALongOutageIsInDoubt`, `TestASureDayHasTheSameIncreaseInEveryWindow`.

**Since then** [a total reads enough on each side](../figures-and-windows.md) that the window no longer decides this. The tests were renamed, and assert that.
