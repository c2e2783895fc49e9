# A total over one id on many feeders exhausted memory

**Found by** a model testing the Go client and queries, and a model testing limits.

**How it showed.** 300 feeders with a meter `main` took a node of 512 MiB past 1.5 GiB.

**Cause.** Each feeder kept all its buckets until the id had ended.

**Fix.** Each meter keeps only its open bucket, and they share one list.

**Test.** `TestTotalOfOneIDOnManyFeedersIsBounded`.
