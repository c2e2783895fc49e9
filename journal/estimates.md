# Estimates

**The problem.** Totals and increases guessed at falls, gaps and ids on several feeders, and a guess looked like a measurement. Each mended guess drew a new wrong one, since the
readings of one mishap are those of another. So the guesses are frozen under a checksum, and the column `estimated` counts the meters that needed one.
`TestAFigureIsRightOrEstimated` starts from what meters used, and knows none of the rules. `TestSoundMetersAreRightAndNotEstimated` keeps the mark from being free.

## Uneven readings

A reading held for 2.5 median gaps. With gaps of 2, 2 and 16 s the median is 2, so ten steady meters of 3 kW totalled 13.5, all of them in `count`.
An hour of REFIT's house 4 gave 193 W for 289.

| option | verdict |
|---|---|
| Hold until the next reading | A dark meter would cause no dip. |
| Go by the longest of the nine near gaps | One outage would bridge itself. |
| Go by the third longest of them | Kept, as an estimate. It misses bursts of over four readings. |
| Seek long gaps that recur among 257 | Chosen. Only a reading that the median does not carry to the next pays for the search. |

The first two were rejected by argument, and not built. The search stays within three hours before and one after, which the narrowest margins have, so no window changes a hold.
The price is that a series which a frame cuts sends 257 readings from each end, and not 9. A meter that keeps failing has the readings of one that reports in bursts, so only long gaps that are common count as measured.
In `TestARealHouseholdTotalsRightly` every measured hour of that house is exact, and at most two hours, with its outages, are estimated.

A register that fell by one last digit passed for a new meter: a daily counter gave 22.99 for 17. Such a reading is now raised before the estimator sees it, and stays marked.

## Declared ids

With unique ids a meter's feeders go into one series. A step between two feeders could be split by time, but nothing says when the meter moved. It goes to the closing reading's
feeder, so that feeders add up to meters. Readings with no feeder must then claim steps as any others do, so a feeder's increase reads the empty feeder for meters that have been there.
The test scatters a series over four feeders, and wants the figures and marks of the same series on one.

Totals read the declarations anyway. Plain summaries and last readings by meter do not, and a round trip to the settings would add to each and tie it to another range.
Every range knows the rule for its writes, so its frames say it, and a query goes by its first.

## Between an increase's passes

| what changed | before | now |
|---|---|---|
| A meter came back after the search for outages | Short and sure, as the scan named only the series with an outage | The scan names the cleared ones too, and any other is estimated. |
| A day was filed anew, among more meters than are remembered | Given twice, unmarked | Still twice, but the later feeder is estimated. So is any meter there that has been on an earlier feeder. |
| A stay that had been given expired | The query failed | The later feeder adds nothing for that time, and is in doubt. For a meter that is filed under both, that is too low. |

One wrong guess: with unique ids, any later feeder with a reading past the window's start seemed able to close a step in it. When the move was then dated back, 10 kWh went to both feeders.
It cannot, if the first feeder has a reading past the window's end before it begins.
