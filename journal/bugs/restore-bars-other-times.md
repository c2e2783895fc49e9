# Restoring one feeder failed queries of live readings on others

**Found by** a model testing upkeep.

**How it showed.** The meters' early history had no feeder. After 40,000 points of feeder 9 were restored, live readings of a meter on feeder 1 got 503 for 21 s.

**Cause.** The survey that follows a restore had keys but no times. It read all history of every meter between the feeder's lowest and highest, and barred all scans of them.

**Fix,** from version 5. The record keeps the times too. A survey reads only those, and bars only those. It still has every meter yield, and ends no dispute unless it has read all times.

**A second fix.** At the restored times, every scan of those meters' keys on the empty feeder was still barred, though most clusters have no point there. A keeper now looks, and bars only a scan that has one.
That takes a field in the request, since commands wait for a survey by the very listing with which a query of several feeders begins.

A second model read the first trial of this, and changed two things:

- It looked in a newer view of the store than the scan's own. A copy that was dropped in between would have been served.
- It passed surveys of all times too. During those a delete leaves no stamp, so a reading could come twice, and the upgrade's would have marked answers as disputed.

**Cost.** During such a survey, each reply from the empty feeder takes one more scan, up to its first point. That was not measured.

**Left.** A query that has a reading with no feeder, among those keys and times, waits even if that is no copy: only the survey can tell. `TestKnownBugTheSurveyOfARestoreBarsReadingsThatAreNoCopies` shows it. Before `upgrade finish`, all times are barred.
A later reading found no small mend. The keeper has no word of which readings the restore brought, and to ask their feeders for each query would be the survey over again.

**Tests.** `TestTheSurveyOfARestoreBarsOnlyItsTimes`, which catches the planted bug "pass a survey with a copy", and `TestAScanWouldGiveWhatWasDeletedAfterItBegan`. `TestTheSurveyOfARestoreBarsNoTimesWithoutPoints` failed without the second fix.
