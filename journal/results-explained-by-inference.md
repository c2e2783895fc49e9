# Results that were explained by inference

Four bad results had been put down to a cause that nobody showed. This is what came of trying to make each again, at version 7. The runs had five nodes and two drivers on one busy machine, 4,000 meters, and `--whole-fleet --collectors scattered` for 15 s.

| result | the cause that was inferred | trial | outcome |
|---|---|---|---|
| [31,658 points fewer](where-the-time-goes.md) were read back than written. | A driver was still writing. | One driver was paused from 12 s until the other had read back. | **Reproduced.** They read 580 fewer than the 2,641,199 that they wrote. A count afterwards found all, beside the drivers' own four marks. With no pause, they read all 2,631,143. |
| [226,901 answers](where-the-time-goes.md) were called wrong. | Some drivers had not loaded their history. | One of the two was never started. | **Reproduced.** The other called answers wrong, and the store had just what it had written. With both, none was wrong. |
| [A total lacked eight rows](checks-of-version-6.md#the-last-checks) with all clocks wrong. | They were slow together. | None. The clocks' values were not recorded, so that run cannot be made again. | Unproven. Slow clocks do end a total early, as the promises say. |
| [73 points](changed-tests.md) were missing outside a gap, and two fault runs failed in CI. | Not traced; a starved host. | None. Their records are gone. | Unproven. |

A trial shows that the cause gives such a result, and not that it gave that one.

With `--whole-fleet`, a driver's final check read only its own feeders, where most readings are others'. A count after the last driver has ended would not do either, since batches that were given up and yet saved can make up for lost ones.
So each driver now also reads back its own meters, against its record of acknowledgements. That needs no waiting for the others, and costs a query for each meter. It has not run on separate machines.
`TestWritesThatAreLostOnAnotherDriversFeederAreFound` shows it.

A first form read back every meter, one query each. That added about 70 s to a run of 300,000 meters, so the drivers now share a sample of 20,000. A loss of other meters in a larger fleet shows only in the total of points.
