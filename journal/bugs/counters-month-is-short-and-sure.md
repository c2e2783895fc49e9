# A counter's month was short and unmarked

**Found by.** A model testing readers.

**How it showed.** A daily counter was last read at 18:30. All 31 days were estimated, yet their month gave 573 for 743.5 with `estimated` 0.

**Cause.** Each unread stretch was compared alone with a hundredth of the bucket.

**Fix.** A bucket adds its unread time up.

**Test.** `TestABucketsUnreadTimesAddUp`.
