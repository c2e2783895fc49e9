# A bucket was estimated in one window, and measured in another

**Found by** a model that ran `TestABucketsLoadIsTheSameInEveryWindow` on 80 sites. Three failed, and one more of 400. Their sums agreed.

| seed | cause | fix |
|---|---|---|
| 20, 76 | A feeder with no known interval counted as going on, for a reading 14 days later. No window reads that far. | For loads, only a reading within eight days counts, as for every other rule. |
| 19 | A slow series with no feeder seemed to have enough readings in the margins. Some were replaced copies, which left one alone. | Such a series is read to the horizon, unless two readings lie in the margin before the window. |
| 159 | A reading with no feeder was estimated for all its hold, if the id's other feeders changed that by seconds. | It is measured for as long as both holds agree. |

**Cost.** Meters with no feeder that report only every few hours are read to the horizon in more short windows.

**Test.** That test always runs those four sites too. Each failed before.
