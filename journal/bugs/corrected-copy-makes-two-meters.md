# A corrected copy at a changeover made two meters of one

**Found by** a model testing increases.

**How it showed.** One reading was filed under both of a meter's feeders, and corrected by 0.01 kWh on one. The total went from 24 kWh to 36, as two sure meters.

**Cause.** Different values at one time always clashed, and a stay has only two steps between its feeders to set against that.

**Fix.** They may be copies if they differ by under ten steps' use, or if one does not fit its own series. They clash only if they are most of the shorter feeder's readings.

**Test.** `TestCopiesThatDifferAtAChangeoverMakeNoSecondMeter`.

**What failed.** A model testing this fix found that it took two like meters with one id for one: 24 kWh of 48. Now copies may differ only near an end or a silence of both series. `TestLikeMetersWhoseLivesOverlapAreTwo`, `TestLikeDailyMetersAreTwo` shows it.

The next tester broke that rule both ways, and [it was replaced](near-feeders-were-surely-one-or-two.md).
