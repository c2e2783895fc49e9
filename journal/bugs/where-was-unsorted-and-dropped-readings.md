# Answers with `where` were unsorted, and dropped readings

**Found by** a model testing the clients, and one testing the operator's tools.

**How it showed.** A meter that was selected for two separate times had its channels interleaved. A moved meter whose rows named feeders ran backwards in time, and had the changeover's reading twice.
With undeclared ids, a condition that held for all took 2 of 9 points from a query of two feeders that each had a meter 7. A partial answer waited 3 s for each meter of a range that was down.

**Cause.** Each period and feeder had a plan of its own, and their answers were joined end to end. Those plans named meters, and so merged feeders that the plain answer keeps apart. None knew what the others had waited for.

**Fix.** Points are one plain answer, filtered. Summaries and increases have each bucket once. All reads of a partial answer share their outages. [The decision](../queries-by-attribute.md) has the other options.

**Cost.** Points of the selected meters are read at times when they are not wanted. A moved meter's increase takes a search of its feeders.

**Wrong guess.** One seed of the new test had a sound summary marked. That was put down to marks that went by the wanted points alone, but it was a move near the end of a period, which had been read as a window of its own. Both were changed.

**Tests.** `TestWhereGivesThePlainAnswerLessWhatFailsIt` and `TestAPartialAnswerByAttributesWaitsOnceForARange`.
