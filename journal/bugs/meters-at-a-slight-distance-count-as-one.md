# Two meters with one id that keep a slight distance count as one

**Found by** the property test of [an earlier fix](near-feeders-were-surely-one-or-two.md).

**How it shows.** Two registers 0.03 apart each use 24 in a day. The total is a sure 24.

**Cause.** A fixed difference of under a sixteenth of a step is taken for a copy's.

**Still open.** A slightly corrected copy gives the very same readings, so any rule that doubts one doubts the other.

**What failed.** Doubting a slight difference that lasts over six readings, or over three days, put 36% or 33% of the days with corrected copies in doubt. `TestAnIDOnTwoFeedersIsRightOrInDoubt` allows 30%.

**Test.** `TestMetersThatKeepASlightDistanceAreNotSurelyOne` is expected to fail.
