# Totals by attribute miscounted an undeclared id

**Found by** the model that made [totals by attribute](../queries-by-attribute.md), as two things that it left.

| how it showed | cause | fix |
|---|---|---|
| An id on over 16 feeders had 160 kWh for 100, if readings were refiled during the query. | Each feeder's dates had a sweep of their own, at another moment. | Those sweeps share one set of pins. |
| Two namesakes on one tariff for different parts of a bucket were one meter in `count`, `min` and `max`, unmarked. | An id's parts of a bucket are joined as one meter's, which is right if it has moved. | Where parts from several feeders are joined, one more read by id counts its meters. If it has several, the row is marked. The sum was right, and stays. |

| option | why not |
|---|---|
| Cut a crowded id at all its feeders' dates, as others are | A cut between two readings marks an increase, so each namesake would be marked at every other's date. |
| Pin every total with such an id, and cut none | Namesakes that share a value would come from different sweeps, and be joined by a guess in each bucket that the window cuts. |
| Mark every join | It marks each ordinary move. |

**Cost.** Other totals make no more calls. One with a crowded id and dated rows takes pins, which is three rounds of calls. One with such a join reads those ids once more.

**Tests.** `TestATotalByAttributesCountsOnceWhatAnIDOnManyFeedersHasRefiled` was the known bug. `TestNamesakesRowsByAttributeAreTrueOrMarked` holds every unmarked row of `by` and `where` to the truth.
Its first towns gave namesakes equal loads at times, which are taken for copies, so now their loads differ.
