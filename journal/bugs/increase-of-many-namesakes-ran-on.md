# An increase of one id on hundreds of feeders ran on after its caller had left

**Found by** a model testing increases.

**How it showed.** Nine days of hourly readings took up to 1.6 s on 100 feeders, and 23 s on 400. On 1,000, a core was still busy 30 s after the caller had hung up.

**Cause.** Each two feeders are compared, all within one step of the query, and the context was looked at only between steps.

**Fix.** It is looked at before each comparison.

**Test.** `TestAnIncreaseOfManyNamesakesStopsWhenItIsInterrupted`.

**Later,** most comparisons [were spared](../one-query-engine.md#many-namesakes). Declared ids compare none: `TestAnIncreaseComparesNoFeedersOnceIDsAreDeclared`.
