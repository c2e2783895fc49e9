# Restoring one feeder failed queries of live readings on others

**Found by** a model testing upkeep.

**How it showed.** The meters' early history had no feeder. After 40,000 points of feeder 9 were restored, live readings of a meter on feeder 1 got 503 for 21 s.

**Cause.** The survey that follows a restore had keys but no times. It read all history of every meter between the feeder's lowest and highest, and barred all scans of them.

**Fix,** from version 5. The record keeps the times too. A survey reads only those, and bars only those. It still has every meter yield, and ends no dispute unless it has read all times.

**Left.** At the restored times, the empty feeder's keys of those meters are barred until the survey has passed them. Before `upgrade finish` so are all times. `TestKnownBugTheSurveyOfARestoreBarsTimesThatHaveNoCopy` shows it.
[A trial](../../experiments/turns/pass-a-survey.patch) bars only the scans that meet a point there. It needs a new field, since commands wait for a survey by the very listing with which a query of several feeders begins.
It passed the 400 simulator tests that ran. It is not merged, since it opens a barrier against wrong answers, and has met neither the planted bugs nor a tester.

**Test.** `TestTheSurveyOfARestoreBarsOnlyItsTimes`.
