# The console called an hour's mean the highest total

**Found by** a model trying the console as a new user would.

| how it showed | cause | fix |
|---|---|---|
| A load of 40 had a highest total of 35 at 30 days. | The figures describe finished steps. | Their labels say so, with the step's length. |
| A preset threw away a typed id. | It changed only the address. | It takes the form's id and zone. |
| Pointing at today's bar gave yesterday's. | The nearest middle was taken. | The bar under the pointer is. |
| A reading of 1e299 gave a mean total of NaN. | A total multiplies by nanoseconds, and overflows. | The page says "too large". The node still gives infinity. |
| A feeder with only NaN had no downloads. | They came only with a chart. | They come with any readings. |
| The outage page kept the last title, and a deleted meter its feeders. | Nothing replaced them. | Both are reset. |
| A meter's link left **Energy by day**. | Links dropped every measure. | They keep that one. |
| The cluster page was too wide for a phone. | The table of seats | It scrolls. |

**Tests.** `TestBrowserNamesWhatItShows` and `TestBrowserSaysWhatADaysEnergyLacks`.
