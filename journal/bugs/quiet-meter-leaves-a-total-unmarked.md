# A quiet meter left a total, unmarked

**Found by** a model that read the manual against the promises, and another that showed it on processes.

**How it showed.** A meter that reports on a change drew 5 kW and sent nothing for five hours. Its feeder's total was 1 for 6, with `estimated` 0.

**Cause.** With no declared interval, a long gap was taken for an outage. That is a guess, and it had no mark.

**Fix.** The meter is estimated from the end of its hold until its next reading, for at most the 2½ days that any declared interval would allow (`internal/points/digest/silences.go`). No sum changes.
Once eight days have passed with no reading it is taken to be gone, and marks nothing. Otherwise every total of old data would end in 2½ days of empty buckets.
Buckets that have only silent meters are dropped once all meters are added, so an answer has the rows that it had.

**A wrong turn.** At first each series that had ended within 2½ days was read to the horizon. After a feeder's meters had moved, that would have fetched ten days of their points. Their edges on all feeders are now compared first.

**Cost.** Outages are estimated until an interval is declared. So is a feeder that a meter has just left, unless the new one is added up with it.
A series whose silence began before the margins is read to the horizon, and in a total of several feeders it needs the directory. A silence's first and last buckets count towards the limit of rows. At first [all did](silent-buckets-refused-a-small-total.md).
Keepers mark them [only from version 5 on](earlier-clients-got-silent-buckets.md).

**Changed tests.** `TestAMeterThatGoesDarkCausesADip`, `TestARealHouseholdTotalsRightly` and `TestBrowserNamesWhatItShows` required an outage's dip to be measured, and now require the mark.
`TestATotalFetchesNoEarlierDaysOfFastMeters` allows reads of the directory. `TestTheEstimatorIsFrozen` drops the silent buckets, and keeps its sums.

**Test.** `TestAQuietMeterIsEstimatedWhileItsReadingMightHold`.
