# A delete beside a survey uncovered a replaced copy

**Found by** a model testing the operator's tools.

**How it showed.** A reading was corrected to 7 under a feeder, and deleted just after `loss resent`. Its old value was then served with no feeder, for good.

**Cause.** A survey knows a copy only by its replacement. Deletes waited for the survey after an upgrade from abbebab and after a restore, but not after a loss, the end of ids per feeder or `upgrade finish`.
Between an accepted loss and `loss resent`, no survey has even been ordered.

**Fix.** `settle.MayDelete` comes before every delete. It reads the empty feeder at the delete's times, which waits for any survey. If that fails, only the deleted meters that have been there need be readable.
Where those keys are lost or disputed, it looks for copies, and refuses if one would be left.

**Not taken.** A survey before the delete could drop a newer reading for one whose delete the loss had undone. Having the delete take the copies could destroy a hidden correction.

**Cost.** One more read for each delete. While some of the empty feeder is down, a delete takes some seconds longer, and fails for the meters that have been there.

**That left** [a blind delete](blind-delete-uncovers-a-copy.md), if the directory is down as well.

**Tests.** `TestADeleteWaitsForTheSurveyOfItsMeters`, `TestADeleteUncoversNoCopyThatALossHasBroughtBack` and `TestHiddenCorrectionsAreKeptAndMarkedUntilOneValueIsLeft`.

**Afterwards,** a model testing the fix found that a dead empty feeder used up the whole patience of every delete, and so every consent over HTTP. The first look now has 0.2 s, and then the directory is asked. `TestADeleteByFeederGoesOnWhileAnUnusedEmptyFeederIsDown`.
