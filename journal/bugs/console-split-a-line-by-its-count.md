# The console split one line by its count

**Found by** a model testing figures.

**How it showed.** `select count(*), time, avg(value) … group by time` was plotted as a line for each count, of which eight were drawn.

**Cause.** Any repeating whole number left of the time was taken for a group. That is meant for groups that are out of step, whose times alone tell the rows apart.

**Fix.** Such a number is no group if it is named after an aggregate, or if the rows follow each other in time at one pace. Distinct times alone would not do: they would join two groups that are a minute apart into a zigzag.

**Test.** `TestBrowserPlotsNoAnswerMisleadingly` has both sides, in Chromium.
