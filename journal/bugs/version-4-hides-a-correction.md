# Upgraded nodes went on hiding corrections until `finish`

**Found by** the model that mended [merged rows](merged-row-hides-a-correction.md).

**How it showed.** All nodes had the new program, at version 4. A correction with no feeder was acknowledged, and its feeder went on giving the old value.

**Cause.** A meter under a merged row goes by its neighbours' time. Every seat must judge an entry alike, so that could not change.

**Fix.** A leader may choose what it logs. It finds each such meter's true time, and logs it as a payment with no debt, which a8378ce3 applies alike. Until then it holds back that meter's writes.
It does so for all meters when it takes the lead, and then for each newcomer.

**Not taken.** Having newcomers yield would cost each a second registration, and version 4 merges yields over their neighbours. Looking every poll up [fails large ones](finish-fails-the-first-polls.md).

**Cost,** only at version 4 and with merged rows on the empty feeder. After a change of leader or a split, those writes need the directory and their meters' feeders. In one run a poll of 150,000 meters then took 2.2 s, for 0.3 s.

**Left.** A leader that runs a8378ce3 acknowledges with no word from any new program, so nothing can stop it.

**Tests.** `TestALeaderOfVersion4HidesNoCorrection`, and on that release's folders `TestALeaderHidesNoCorrectionBeforeOrAfterTheUpgradeIsFinished`. Both were seen to fail without the fix.
