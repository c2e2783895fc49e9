# The console blended two meters with one id

**Found by** a model testing the console.

**How it showed.** With ids per feeder, meters of 1 and 9 kW had one page. Its mean was 5, with no mark, and its line slid from 9 to 1.

**Cause.** The page took a summary's rows for one series in time order. They come a feeder at a time.

**Fix.** The page asks which feeder is meant, with a button for each. At first it went only by the declarations, and a model testing the fix got the blend again while those were lost. Rows that go back in time now count too.

**Test.** `TestBrowserBlendsNoNamesakes`, which fails without the fix.
