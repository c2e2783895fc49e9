# A failed listing billed a feeder for another's use

**Found by** a model testing answers, in an overload of real processes. Another made it steady, with proxies that broke one kind of call for 7.5 s.

**How it showed.** A month of a feeder's increases had 6 kWh where the truth was 4, with `estimated` 0 and `covered` 1. Some of its meters had spent hours on another feeder.

**Cause.** A long answer pins its feeders, and those that its meters have also been on. The listing of those meters was a partial read, and its caller looked only at the error, which a gap did not set.
So the other feeders were not pinned. A scan then took keys outside the pins for keys with no points. About 25 partial reads each had to remember their gaps.

**Fix.** There are two, and either ends this case.

- A read's `Err` fails for a gap. A caller that can go on takes `Outcome`, which gives the gaps with the error.
- A scan of keys or times outside its pins fails. If the answer has given nothing yet, it is made again from pins of all points.
  The directory is not pinned, so it may lead a long answer to a meter's new feeder. That is empty only for meters that were looked up after the pins were taken, and the pins keep their list.

**Rejected.** Counting a look at the gaps as taking them: several callers peek at them for one series, and would have excused the rest.
Failing for every key outside the pins: any long answer by meter would have failed when one of its meters moved.

**Tests.** `TestAFailedListingBillsNoFeederForAnothersUse` had 21,600 in place of 21,450 before. `TestAPartialReadFailsForACallerWhoDoesNotTakeItsGaps` and `TestAReadFailsForPointsOutsideItsPins` hold the two rules, and `TestALongAnswerByMeterOutlastsAMoveToANewFeeder` the exception.

**Cost.** The increase of feeders with over 131,072 meters pins all ranges, as does one whose listing has a gap. It then waits once for any range that is down.
