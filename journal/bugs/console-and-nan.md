# One NaN hid a whole bucket in the console

**Found by** a model testing the console.

**How it showed.** With every tenth reading NaN, a day was one dot, and the legend counted buckets as values. A feeder of only NaN had "no readings". A meter under two feeders had another maximum at each zoom.

**Cause.** A bucket's summary is NaN if any value is. Figures came from summaries or from points, by zoom.

**Fix.** Such buckets are drawn from their points, up to 200,000 in a window. Figures always come from the summaries.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`.
