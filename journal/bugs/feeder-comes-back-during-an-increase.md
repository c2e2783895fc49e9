# A meter that gets its feeder back during an increase is billed twice

**Found by** a model reading the code for [a like bug](total-has-a-replacement-and-its-copy.md), and shown on a mock cluster.

**How it shows.** A register reports on a feeder, then with none, and then on the feeder again while an increase of `all` by feeder runs. The answer adds up to 810, and the next to 802.

**Cause.** The empty feeder is given its growth first, when no step of another feeder takes it in. The new reading makes such a step. Nothing is replaced, so the second search finds nothing.

**Not fixed.** No fix has been tried. The query could note where each such meter's other feeders begin and end, and be unsure if that has moved past readings with no feeder.

**Test.** `TestAMeterThatGetsItsFeederBackDuringAnIncreaseHasTheGrowthOnce` is expected to fail.
