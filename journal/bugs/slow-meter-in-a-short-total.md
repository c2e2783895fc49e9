# A total of a short window has too little of a meter that reports seldom

**Found by** a model comparing the manual with the promises.

**How it shows.** A meter reports 6 kW once a day. A day's total by hour has 6 in each. The first hour alone has 0.1, with the meter in `count`.

**Cause.** An hour's total reads four hours before and one after. That shows one reading, which has no interval and so holds for a minute.

**What was tried.** Every total read what a day's does: four days before and one after. That mends this case, and was undone, since it harms every total of meters that report often.

- A keeper took 80 to 282 ms for an hour of 1,000 meters with six days of readings at 10 s, against 7 to 33 ms (four pairs of runs, on a busy machine).
- By the code, a total of live readings then counts as a query of old data, which keeps to one keeper however busy. A hot feeder's totals would no longer spread.
- It would also meet the hold of any restore from the last four days, and fail.

It was tried a second time, with live totals free to spread, and undone after a tester found new bugs in it.

- A meter of 10 s that was dark, but had been heard twice a day apart, added its full load to an hour.
- For four days after 2,000 meters had moved, an hour's total of both feeders took 12.7 s against 0.03, and 1 of 24 callers was served against 20.
- A minute's total was refused for the replaced copies in its margin.

A daily meter that missed a reading, or one that reports less often, would still have depended on the window. A fix needs the store to find a series' nearest readings outside a window without a scan.

**Test.** `TestADailyMetersLoadIsTheSameInAShortWindow` is expected to fail.
