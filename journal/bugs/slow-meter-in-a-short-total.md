# A total of a short window had too little of a meter that reports seldom

**Found by** a model comparing the manual with the promises.

**How it showed.** A meter reports 6 kW once a day. A day's total by hour had 6 in each. The first hour alone had 0.1, with the meter in `count`.

**Cause.** An hour's total read four hours before and one after. That shows one reading, which has no interval and so holds for a minute.

**Fix.** Every total reads what a day's does: four days before and one after. A live one still spreads over the keepers, though its margin is old data.
This was first undone for its cost, and put back, since a right figure comes first.

- A keeper took 80 to 282 ms for an hour of 1,000 meters with six days of readings at 10 s, against 7 to 33 ms (four pairs of runs, on a busy machine).
- A tester found that for four days after 2,000 meters have moved, an hour's total of both feeders takes 12.7 s against 0.03. A day of 1,000 meters that was sent again with its feeder made one by feeder take 30 s against 0.04.
  By the code, the search for moves and copies takes the whole margin, and a moved meter's every reading in it is weighed. That is not mended.
- A total now meets the hold of any restore from the four days before it, and fails.

**What remains.** A meter that reports less than once a day still depends on the window. That, and the cost, need the store to find a series' nearest readings outside a window without a scan.

**Test.** `TestADailyMetersLoadIsTheSameInAShortWindow`. `TestAWeeklyMetersLoadIsTheSameInAShortWindow` is expected to fail.
